//! Lies about the time: `false-clock`, and the timestamps and beats that other lies draw.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use tidelog_core::{Beat, HeaderPart, Timestamp};
use tidelog_protocol::wire::{ClockReport, LinkMessage, Message};
use tidelog_protocol::{ClockReading, Input, Outgoing};

use super::strategy::{Context, Strategy};
use crate::clocks::shifted;

const DAY: i64 = 86_400_000;
/// In milliseconds. Most are just inside or outside a bound of rules T1, T2 and T4, by about the
/// time that a message takes.
const ERRORS: [i64; 20] = [
    i64::MIN,
    -DAY,
    -90_000,
    -20_000,
    -2200,
    -2010,
    -1990,
    -1900,
    -1700,
    0,
    240,
    499,
    520,
    700,
    1500,
    4900,
    20_000,
    90_000,
    DAY,
    i64::MAX,
];

fn any_error(cx: &mut Context) -> i64 {
    *ERRORS.choose(&mut cx.rng).expect("there are some")
}

pub(super) fn any_timestamp(cx: &mut Context) -> Timestamp {
    shifted(cx.wall(), any_error(cx))
}

/// The part of a tick that comes early, leaps, or goes back, and has any timestamp.
pub(super) fn any_tick(cx: &mut Context) -> HeaderPart {
    let present = cx.block.as_ref().map_or(Beat(0), |it| it.block.beat());
    let beats = [1, 1, 1, 1, 2, 8640].map(|steps| present.plus(steps));
    let beats = [&beats[..], &[Beat(0), present, Beat(u64::MAX)]].concat();
    let beat = *beats.choose(&mut cx.rng).expect("there are some");
    let timestamp = if cx.rng.random() { any_timestamp(cx) } else { Timestamp::NONE };
    HeaderPart::Tick { beat, timestamp }
}

/// Has its orderer believe ever other times, which that signs into its batches and cuts. In its
/// pongs it names any time, to second wrong clocks, and any beat, to have ticks sealed early.
#[derive(Default)]
pub(super) struct FalseClock {
    next: Duration,
}

impl FalseClock {
    /// Long enough for a cut with each error, and too short for most to lose the lead.
    const CHANGE_EVERY: Duration = Duration::from_millis(400);
}

impl Strategy for FalseClock {
    fn hear(&mut self, _: &mut Context, input: Input) -> Option<Input> {
        (!matches!(input, Input::Clock(_))).then_some(input)
    }

    fn say(&mut self, cx: &mut Context, mut outgoing: Outgoing) -> Option<Outgoing> {
        if let Message::Link(LinkMessage::Pong { clock, .. }) = &mut outgoing.message {
            let beat = Beat(if cx.rng.random() { u64::MAX } else { 0 });
            *clock = ClockReport { time: Some(any_timestamp(cx)), beat };
            cx.count_lie();
        }
        Some(outgoing)
    }

    fn act(&mut self, cx: &mut Context) {
        while cx.reached(self.next) {
            self.next = cx.now + Self::CHANGE_EVERY;
            let (wall, is_confirmed) = (any_timestamp(cx), true);
            let reading = cx.reading().map(|it| ClockReading { wall, is_confirmed, ..it });
            cx.extra_inputs.extend(reading.map(Input::Clock));
        }
    }
}
