//! Reading one connection, from bytes in memory and on a clock that is paused.

use std::task::{Context, Poll};

use tidelog_core::NodeId;
use tokio::io::ReadBuf;

use super::*;
use crate::Limits;
use crate::hello::tests::hello;
use crate::local::{Local, Route};

fn link(channel: Channel) -> Link {
    let limits = Limits {
        message_bytes: 1000,
        queued_bytes: 1000,
        unprocessed_bytes: 1 << 20,
        bytes_per_second: 1000,
        invited_bytes_per_second: 0,
        burst_bytes: 0,
        messages_per_second: 1000,
    };
    Link::new(NodeId(1), channel, limits, Route::Bulk, Local::new(hello(6..=6)))
}

fn frame(kind: Kind, length: usize) -> Vec<u8> {
    let body = vec![0; length];
    [&kind.prefix(&body).unwrap()[..], &body].concat()
}

/// How a connection ends that brings one frame and is then closed.
async fn end_after(channel: Channel, kind: Kind, length: usize) -> End {
    let (link, frame) = (link(channel), frame(kind, length));
    let Err(end) = Connection { link: &link, paused: false.into() }.read(&frame[..]).await;
    end
}

/// For how many whole seconds of the test's own clock it is not read from, while it `brings` something.
async fn seconds_for(link: &Link, brings: impl AsyncRead + Unpin) -> u64 {
    let began = tokio::time::Instant::now();
    let Err(_) = Connection { link, paused: false.into() }.read(brings).await;
    began.elapsed().as_secs()
}

#[tokio::test(start_paused = true)]
async fn parts_are_read_at_once_as_far_as_they_have_credit_and_beyond_that_at_the_peers_rate() {
    for (credit, seconds) in [(20_000, 0), (9500, 7), (0, 17)] {
        let link = link(Channel::Bulk);
        link.local.pacer.with(|pacing, now| {
            pacing.expect(link.peer, credit);
            pacing.poll(now + Duration::from_secs(1), |_| true, &mut Vec::new());
        });
        let parts = frame(Kind::Part, 1000).repeat(20);
        assert_eq!(seconds_for(&link, &parts[..]).await, seconds, "with credit for {credit}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_burst_is_read_at_once_and_only_what_follows_it_at_the_peers_rate() {
    for (burst_bytes, seconds) in [(20_000, 0), (10_000, 7), (0, 17)] {
        let limits = Limits { burst_bytes, ..link(Channel::Control).limits() };
        let link =
            Link::new(NodeId(1), Channel::Control, limits, Route::Bulk, Local::new(hello(6..=6)));
        let messages = frame(Kind::Message, 1000).repeat(20);
        assert_eq!(seconds_for(&link, &messages[..]).await, seconds, "with {burst_bytes}");
    }
}

/// Its peer may send 1,000 bytes a second, or 4,000 while invited, and 8,000 at once.
fn with_invitations() -> Link {
    let usual = link(Channel::Control).limits();
    let limits = Limits { bytes_per_second: 4000, invited_bytes_per_second: 3000, ..usual };
    Link::new(NodeId(1), Channel::Control, limits, Route::Bulk, Local::new(hello(6..=6)))
}

fn kilobytes(count: usize) -> Vec<u8> {
    frame(Kind::Message, 1000 - FRAMING).repeat(count)
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_is_not_invited_has_the_whole_burst_and_only_the_lower_rate() {
    for (count, seconds) in [(9, 0), (109, 100)] {
        assert_eq!(seconds_for(&with_invitations(), &kilobytes(count)[..]).await, seconds);
    }
}

#[tokio::test(start_paused = true)]
async fn an_invitation_gives_the_whole_rate_until_it_ends() {
    let link = with_invitations();
    link.invite();
    assert_eq!(seconds_for(&link, &kilobytes(9 + 20)[..]).await, 5);
    assert!(seconds_for(&link, &kilobytes(100)[..]).await >= 90);
}

#[tokio::test(start_paused = true)]
async fn empty_and_tiny_frames_are_charged_for_their_framing_also_with_credit() {
    for (kind, length) in [(Kind::Message, 0), (Kind::Part, 0), (Kind::Part, 1)] {
        let link = link(Channel::Bulk);
        link.local.pacer.with(|pacing, now| {
            pacing.expect(link.peer, 20_000);
            pacing.poll(now + Duration::from_secs(1), |_| true, &mut Vec::new());
        });
        // In TLS records of their own, these would be 26 KB or more.
        let frames = frame(kind, length).repeat(1000);
        assert!(seconds_for(&link, &frames[..]).await >= 24, "{kind:?} of {length}");
    }
}

/// Gives one byte at a time, each of which has taken 1,000 on the wire.
struct Padded<'a>(&'a [u8], &'a Link);

impl AsyncRead for Padded<'_> {
    fn poll_read(
        mut self: std::pin::Pin<&mut Self>,
        _: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        buffer.put_slice(self.0.split_off(..1).unwrap_or_default());
        self.1.meter.bytes_received.fetch_add(1000, Relaxed);
        Poll::Ready(Ok(()))
    }
}

#[tokio::test(start_paused = true)]
async fn padding_is_charged_like_any_other_bytes() {
    let (link, frame) = (link(Channel::Control), frame(Kind::Message, 1000));
    assert!(seconds_for(&link, Padded(&frame, &link)).await > 800);
}

#[tokio::test]
async fn a_misplaced_frame_ends_the_connection() {
    for channel in Channel::ALL {
        for (kind, place) in [(Kind::Stamp, Channel::Control), (Kind::Part, Channel::Bulk)] {
            match end_after(channel, kind, Stamp::BYTES).await {
                End::Io(_) if channel == place => {}
                End::Misplaced if channel != place => {}
                end => panic!("{kind:?} on {channel:?}: {end}"),
            }
        }
    }
    let stamp_of = async |length| end_after(Channel::Control, Kind::Stamp, length).await;
    assert!(matches!(stamp_of(Stamp::BYTES - 1).await, End::Misplaced));
    assert!(matches!(stamp_of(Stamp::BYTES + 1).await, End::Oversized(_)));
}
