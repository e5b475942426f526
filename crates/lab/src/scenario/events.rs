//! Checks an `[[event]]` table: each `do` has keys that it needs, and keys that are not its own.

use std::time::Duration;

use toml::Spanned;

use super::file::{self, Amount, Verb};
use super::resolve::Context;
use super::timeline::Event;
use super::{Fault, Lies, Mistake};

/// Keeps the number of episodes in bounds.
const SHORTEST_REPEAT: Duration = Duration::from_millis(100);
const DEFAULT_BATCHES_PER_S: f64 = 100.0;
const DEFAULT_BATCH_BYTES: usize = 16_000;

fn value<T: Copy>(key: &Option<Spanned<T>>) -> Option<T> {
    key.as_ref().map(|value| *value.get_ref())
}

fn place<T>(key: &Option<Spanned<T>>) -> Option<usize> {
    key.as_ref().map(|value| value.span().start)
}

impl Context<'_> {
    pub fn start(&self, event: &file::Event) -> Result<Duration, Mistake> {
        let at = event.at.get_ref().seconds();
        if at >= self.length {
            let end = self.length.as_secs_f64();
            let expected = format!("expected a time before the load ends at {end} s");
            return Err(self.source.at(&event.at, expected));
        }
        Ok(at)
    }

    /// Any event but a change.
    pub fn event(&self, event: &file::Event) -> Result<Event, Mistake> {
        let at = self.start(event)?;
        let nodes = event.nodes.as_ref();
        let nodes =
            nodes.ok_or_else(|| self.source.at(&event.verb, "expected `nodes` with this"))?;
        if let Some(every) = &event.every
            && every.get_ref().seconds() < SHORTEST_REPEAT
        {
            return Err(self.source.at(every, "expected at least 0.1 s between repeats"));
        }
        let fault = self.fault(event, at)?;
        self.refuse_foreign_keys(event, fault.name())?;
        Ok(Event {
            at,
            lasts: event.lasts.map(Amount::seconds),
            every: value(&event.every).map(Amount::seconds),
            nodes: self.node_set(nodes)?,
            fault,
            victims: event.victims.as_ref().map(|victims| self.node_set(victims)).transpose()?,
        })
    }

    fn fault(&self, event: &file::Event, at: Duration) -> Result<Fault, Mistake> {
        let needs = |keys: &str| self.source.at(&event.verb, format!("expected {keys} with this"));
        Ok(match event.verb.get_ref() {
            Verb::Throttle => {
                let cap = |own| value(own).or(value(&event.mbps)).map(|mbps: Amount| mbps.0);
                match (cap(&event.up_mbps), cap(&event.down_mbps)) {
                    (None, None) => return Err(needs("`mbps`, `up_mbps` or `down_mbps`")),
                    (up_mbps, down_mbps) => Fault::Throttle { up_mbps, down_mbps },
                }
            }
            Verb::Delay => Fault::Delay(value(&event.ms).ok_or_else(|| needs("`ms`"))?.millis()),
            Verb::Cut => Fault::Cut { one_way: value(&event.one_way).unwrap_or(false) },
            Verb::Pause => Fault::Pause,
            Verb::Starve => {
                let share = value(&event.share).map(|it| it.0).filter(|it| *it < 1.0);
                Fault::Starve { share: share.ok_or_else(|| needs("a `share` below 1"))? }
            }
            Verb::Kill => Fault::Kill,
            Verb::Wipe => Fault::Wipe,
            Verb::RollBack => {
                let to = event.to.as_ref().ok_or_else(|| needs("`to`"))?;
                if to.get_ref().seconds() > at {
                    return Err(self.source.at(to, "expected a time no later than `at`"));
                }
                Fault::RollBack { to: to.get_ref().seconds() }
            }
            Verb::Corrupt => Fault::Corrupt { files: value(&event.files).unwrap_or(1) },
            Verb::FillDisk => Fault::FillDisk,
            Verb::KillGateway => Fault::KillGateway,
            Verb::Change => unreachable!("a change is no fault"),
            Verb::Lie => {
                let how = event.how.as_ref().map(|how| how.get_ref().0.clone()).unwrap_or_default();
                if how.is_empty() {
                    return Err(needs("a lie in `how`"));
                }
                if let Some(aimed) = how.iter().find(|it| it.needs_victims())
                    && event.victims.is_none()
                {
                    return Err(needs(&format!("`victims` to {aimed}")));
                }
                let batches_per_s = value(&event.batches_per_s);
                Fault::Lie(Lies {
                    how,
                    batches_per_s: batches_per_s.map_or(DEFAULT_BATCHES_PER_S, |rate| rate.0),
                    batch_bytes: value(&event.batch_bytes).unwrap_or(DEFAULT_BATCH_BYTES),
                    victims: Vec::new(),
                })
            }
        })
    }

    /// A key that would be ignored is a mistake: its author expects something that will not happen.
    pub fn refuse_foreign_keys(&self, event: &file::Event, verb: &str) -> Result<(), Mistake> {
        let owners = [
            (place(&event.mbps), "throttle"),
            (place(&event.up_mbps), "throttle"),
            (place(&event.down_mbps), "throttle"),
            (place(&event.ms), "delay"),
            (place(&event.one_way), "cut"),
            (place(&event.share), "starve"),
            (place(&event.to), "roll-back"),
            (place(&event.files), "corrupt"),
            (place(&event.how), "lie"),
            (place(&event.batches_per_s), "lie"),
            (place(&event.batch_bytes), "lie"),
            (place(&event.victims), "lie"),
            (place(&event.join), "change"),
            (place(&event.rekey), "change"),
        ];
        match owners.into_iter().find(|(place, owner)| place.is_some() && *owner != verb) {
            Some((Some(place), owner)) => {
                let expected = format!("expected this key only with do = \"{owner}\"");
                Err(self.source.at_byte(place, expected))
            }
            _ => Ok(()),
        }
    }
}
