//! One established connection: reading, writing, and noticing that it is dead.
//!
//! Silence is counted in ticks of the heartbeat timer, and not in elapsed time, so that a process
//! that was paused does not blame its peers. Heartbeats are messages, because TCP keepalives reach
//! only as far as the first proxy.

use std::convert::Infallible;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::frame::Kind;
use crate::handshake::Established;
use crate::link::Link;
use crate::pacing::Stamp;
use crate::padding::{FRAMING, Padding};
use crate::{Bulletin, Channel, Event, FlushFirst, MAX_BULLETIN_BYTES, Pin};

/// A connection is dead after this many heartbeat intervals without a byte. A live one receives
/// something in every two.
const SILENT_INTERVALS: u32 = 5;
/// The most that is gathered for one write. It is also what TLS will buffer.
const WRITE_BYTES: usize = 64 << 10;

/// How often BBR is restarted. That leaves several tries within the 10 s after which it would drain the path.
const BBR_RESTARTS: Duration = Duration::from_secs(2);

/// Why a connection ended.
#[derive(Debug, thiserror::Error)]
enum End {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the peer announced a message of {0} bytes, which is over the limit")]
    Oversized(usize),
    #[error("the peer sent a frame that has no place on this connection")]
    Misplaced,
    #[error("the peer has gone silent")]
    Silent,
    #[error("the connection does not keep up with what is sent on it")]
    Abandoned,
}

/// Closes the send queue however the connection ends, also when it is cancelled.
struct Connection<'a> {
    link: &'a Link,
    /// Set while this side is not reading, when silence says nothing about the peer.
    paused: AtomicBool,
}

impl Drop for Connection<'_> {
    fn drop(&mut self) {
        self.link.queue.close();
        reset_pacing(self.link);
    }
}

/// Carries `link`'s messages over `stream` until it fails.
pub(crate) async fn carry(link: &Link, established: Established) {
    let Established { mut stream, hello, said, handshake, .. } = established;
    link.on_hello(hello);
    *link.throttle.lock() = stream.get_mut().0.adopt(link.meter.clone(), link.channel.read_ahead());
    link.limit_unread();
    link.meter.connections.fetch_add(1, Relaxed);
    reset_pacing(link);
    if let Some(bulletin) = &mut *link.bulletins.newest.lock() {
        bulletin.is_outdated = true;
    }
    link.queue.open();
    // Its handshake may have begun before. This follows the opening, so that no shunning can fall between.
    if link.is_shunned() {
        return link.queue.close();
    }
    link.local.heard_news.notify_one();
    repeat_bulletin(link);
    let connection = Connection { link, paused: AtomicBool::new(false) };
    let (reader, writer) = tokio::io::split(stream);
    let end = tokio::select! {
        Err(end) = connection.read(reader) => end,
        Err(end) = connection.write(FlushFirst(writer)) => end,
        end = connection.watch(handshake) => end,
        never = announce_pins(link, said) => match never {},
        never = keep_restarting_bbr(link) => match never {},
        () = link.queue.abandoned() => End::Abandoned,
    };
    tracing::debug!(peer = %link.peer, channel = link.channel.name(), "connection ended: {end}");
}

/// Two processes with one key take the connection from each other, and one of them may never hold it
/// when a bulletin is posted. Only bulletins tell it of the other (rule M7).
fn repeat_bulletin(link: &Link) {
    let posted = link.local.posted.lock().clone();
    if let Some(posted) = posted.filter(|_| link.channel == Channel::Control) {
        *link.bulletins.unsent.lock() = Some(posted);
        link.queue.push_now(Kind::Message, Bytes::new());
    }
}

/// Tells the peer of each pin beyond the one that this node `said` in its hello. Ordering messages are
/// dropped until the payers are in force, so both ends then treat the connection as new (rule M8).
async fn announce_pins(link: &Link, mut said: Pin) -> Infallible {
    let mut ours = link.local.hello.subscribe();
    while link.channel == Channel::Control
        && let Ok(pin) = ours.wait_for(|it| it.pin > said).await.map(|it| it.pin)
    {
        said = pin;
        link.queue.push_now(Kind::Pin, vec![pin as u8].into());
        if pin == Pin::InForce {
            link.deliver(Event::Connected { peer: link.peer, channel: link.channel }, None);
        }
    }
    std::future::pending().await
}

/// Votes and chunks seldom fill their path, so BBR takes their average for its capacity, and spreads each chunk over
/// a third of the time to the next. Every 10 s it also allows only four packets for over a round trip. After a restart
/// it sends three times as fast, and does not do that (rule M1, journal/decisions/network/restarting-bbr.md).
async fn keep_restarting_bbr(link: &Link) -> Infallible {
    while link.channel != Channel::Bulk && link.local.restarts_bbr.load(Relaxed) {
        link.throttle.lock().restart_bbr();
        tokio::time::sleep(BBR_RESTARTS).await;
    }
    std::future::pending().await
}

fn reset_pacing(link: &Link) {
    link.local.pacer.with(|pacing, _| match link.channel {
        Channel::Control => pacing.reset_path(link.peer),
        Channel::Chunks => pacing.reset_chunks(link.peer),
        Channel::Bulk => pacing.reset_bulk(link.peer),
    });
}

impl Connection<'_> {
    async fn read(&self, mut reader: impl AsyncRead + Unpin) -> Result<Infallible, End> {
        let Link { peer, channel, ref local, .. } = *self.link;
        let pacer = &local.pacer;
        let room = self.paused(self.link.admit(0, 0)).await?;
        self.link.deliver(Event::Connected { peer, channel }, Some(room));
        let mut padding = Padding::new(self.received());
        loop {
            let (kind, length) = Kind::parse(reader.read_u32().await?).ok_or(End::Misplaced)?;
            let limit = match (kind, channel) {
                (Kind::Message, _) | (Kind::Part, Channel::Bulk) => {
                    self.link.limits().message_bytes
                }
                (Kind::Bulletin, _) => MAX_BULLETIN_BYTES,
                (Kind::Stamp, Channel::Control) => Stamp::BYTES,
                (Kind::Pin, Channel::Control) => 1,
                (Kind::Stamp | Kind::Part | Kind::Pin, _) => return Err(End::Misplaced),
            };
            if length > limit {
                return Err(End::Oversized(length));
            }
            let is_asked_for = kind == Kind::Part && pacer.with(|it, _| it.has_credit(peer));
            // Credit covers the framing too, unless the part is so short that this matters.
            let unasked = match is_asked_for {
                true => FRAMING.saturating_sub(length / 16),
                false => FRAMING + length,
            };
            padding.on_frame(self.received(), length);
            let room = self.paused(self.link.admit(length, unasked)).await?;
            let count = |bytes, is_complete| match kind {
                Kind::Message => {
                    pacer.with(|it, now| it.on_received(now, peer, bytes, channel, is_complete))
                }
                Kind::Part => pacer.with(|it, now| it.on_part(now, peer, bytes)),
                Kind::Stamp | Kind::Bulletin | Kind::Pin => {}
            };
            let bytes = self.read_body(&mut reader, length, &mut padding, count).await?;
            match kind {
                Kind::Message | Kind::Part if length == 0 => {}
                Kind::Message | Kind::Part => {
                    self.link.meter.messages_received.fetch_add(1, Relaxed);
                    self.link.deliver(Event::Message { peer, channel, bytes }, Some(room));
                    if kind == Kind::Part {
                        pacer.wake();
                    }
                }
                Kind::Stamp => {
                    let stamp = Stamp::decode(bytes[..].try_into().map_err(|_| End::Misplaced)?);
                    if pacer.with(|it, now| it.on_stamp(now, peer, stamp)) {
                        pacer.wake();
                    }
                }
                Kind::Pin => {
                    let pin = bytes.first().copied().and_then(Pin::from_byte);
                    if self.link.on_pin(pin.ok_or(End::Misplaced)?) {
                        self.link.deliver(Event::Connected { peer, channel }, Some(room));
                    }
                }
                Kind::Bulletin => {
                    let bulletin = Bulletin { bytes, received: Instant::now(), is_outdated: false };
                    *self.link.bulletins.newest.lock() = Some(bulletin);
                }
            }
        }
    }

    /// Reads into memory that is not touched first, so that announcing a length costs next to nothing.
    /// `progress` is told how many bytes each read brought, and whether they were the last.
    async fn read_body(
        &self,
        reader: &mut (impl AsyncRead + Unpin),
        length: usize,
        padding: &mut Padding,
        progress: impl Fn(usize, bool),
    ) -> io::Result<Bytes> {
        let mut bytes = Vec::with_capacity(length);
        let mut reader = reader.take(length as u64);
        loop {
            if let unexplained @ 1.. = padding.take(self.received()) {
                self.paused(self.link.charge(unexplained)).await;
            }
            if bytes.len() == length {
                return Ok(bytes.into());
            }
            match reader.read_buf(&mut bytes).await? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                read => progress(read, bytes.len() == length),
            }
        }
    }

    fn received(&self) -> u64 {
        self.link.meter.bytes_received.load(Relaxed)
    }

    async fn paused<T>(&self, wait: impl Future<Output = T>) -> T {
        self.paused.store(true, Relaxed);
        let result = wait.await;
        self.paused.store(false, Relaxed);
        result
    }

    async fn write(&self, mut writer: impl AsyncWrite + Unpin) -> Result<Infallible, End> {
        let Link { peer, channel, ref local, ref queue, .. } = *self.link;
        let pacer = &local.pacer;
        loop {
            queue.due().await;
            if channel != Channel::Bulk {
                pacer.turn(queue.bytes(), channel == Channel::Chunks).await;
            }
            let frames = queue.take();
            let total: usize = frames.iter().map(|(_, body)| 4 + body.len()).sum();
            // Allocated for each write, so that an idle connection holds no buffer.
            let mut gathered = Vec::with_capacity((4 + Stamp::BYTES + total).min(WRITE_BYTES));
            if channel == Channel::Control {
                let mut stamp = pacer.with(|it, now| it.stamp(now, peer));
                pacer.rewrite_stamps.get().inspect(|rewrite| rewrite(&mut stamp));
                gather_frame(&mut writer, &mut gathered, Kind::Stamp, &stamp.encode()).await?;
            }
            for (kind, body) in frames {
                if kind == Kind::Message
                    && !body.is_empty()
                    && pacer.with(|it, now| it.on_sent(now, peer, body.len(), channel))
                {
                    pacer.wake();
                }
                let bulletin = body.is_empty().then(|| self.link.bulletins.unsent.lock().take());
                match bulletin.flatten() {
                    Some(it) => {
                        gather_frame(&mut writer, &mut gathered, Kind::Bulletin, &it).await?
                    }
                    None => gather_frame(&mut writer, &mut gathered, kind, &body).await?,
                }
                queue.written(&body);
                self.link.meter.messages_sent.fetch_add(u64::from(!body.is_empty()), Relaxed);
            }
            writer.write_all(&gathered).await?;
            writer.flush().await?;
        }
    }

    /// The peer's first bytes can be a round trip away, so the first silence may be longer by the
    /// time that the `handshake` took.
    async fn watch(&self, handshake: Duration) -> End {
        let Link { meter, queue, channel, .. } = self.link;
        let on_the_way = handshake.div_duration_f64(channel.heartbeat_interval()) as u32;
        let mut intervals_left = SILENT_INTERVALS + on_the_way;
        while intervals_left > 0 {
            let before = meter.read();
            tokio::time::sleep(channel.heartbeat_interval()).await;
            let after = meter.read();
            let idle = after.writes == before.writes && queue.bytes() == 0;
            if idle {
                queue.push_now(Kind::Message, Bytes::new());
            }
            let heard = after.bytes_received != before.bytes_received;
            let is_alive = heard || self.paused.load(Relaxed);
            intervals_left = if is_alive { SILENT_INTERVALS } else { intervals_left - 1 };
        }
        End::Silent
    }
}

async fn gather_frame(
    writer: &mut (impl AsyncWrite + Unpin),
    gathered: &mut Vec<u8>,
    kind: Kind,
    body: &[u8],
) -> io::Result<()> {
    let prefix = kind.prefix(body).ok_or(io::ErrorKind::InvalidInput)?;
    gather(writer, gathered, &prefix).await?;
    gather(writer, gathered, body).await
}

/// Appends `bytes` to `gathered`, and writes that out whenever it is full.
async fn gather(
    writer: &mut (impl AsyncWrite + Unpin),
    gathered: &mut Vec<u8>,
    mut bytes: &[u8],
) -> io::Result<()> {
    while let Some((fitting, rest)) = bytes.split_at_checked(WRITE_BYTES - gathered.len()) {
        gathered.extend_from_slice(fitting);
        writer.write_all(gathered).await?;
        gathered.clear();
        bytes = rest;
    }
    gathered.extend_from_slice(bytes);
    Ok(())
}

#[cfg(test)]
mod tests;
