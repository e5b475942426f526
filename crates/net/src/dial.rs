//! Keeps the three connections to one peer with a higher id.
//!
//! Only the control channel is dialed while the peer is away. Once it is up the other two follow,
//! and when it ends they are dropped too, since whatever killed it has most likely killed them. All
//! three are dropped as well when the peer is given a new address.
//!
//! No time limit here keeps a distant peer from connecting: each grows, or lets the first attempt go on.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::{TcpStream, ToSocketAddrs, lookup_host};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::connection::carry;
use crate::handshake::{Established, HANDSHAKE_TIME, Identity};
use crate::hello::Failure;
use crate::link::Link;
use crate::tcp::limit_silence;
use crate::{Channel, PerChannel};

const FIRST_WAIT: Duration = Duration::from_millis(50);
const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// The kernel resends its SYN ever more rarely, so after this long a fresh attempt begins.
const CONNECT_TIME: Duration = Duration::from_secs(4);
/// The kernel resends a SYN once a second at best, which can miss a link that is up for no longer.
/// So attempts that last only this long follow each other too. A peer that is too far away for them
/// could not shake hands and fetch a block within a second anyway.
const KNOCK_TIME: Duration = Duration::from_millis(200);
/// A handshake ends if the other machine acknowledges nothing for one such part of its time. The link
/// has then gone down, and a fresh attempt notices sooner than the kernel when it is back.
const SILENT_PARTS: u32 = 5;
/// The most that a handshake's time grows to.
const LONGEST_HANDSHAKE: Duration = Duration::from_secs(3600);
/// How often the head start of the addresses that are no [`Suspects`] doubles at most.
const HEAD_START_DOUBLINGS: u32 = 3;

pub(crate) struct Dialer {
    pub identity: Arc<Identity>,
    pub links: PerChannel<Arc<Link>>,
}

impl Dialer {
    pub async fn run(self: Arc<Self>, mut address: watch::Receiver<String>) {
        let (mut backoff, mut suspects) = (Backoff::default(), Suspects::default());
        loop {
            let name = address.borrow_and_update().clone();
            let mut others = JoinSet::new();
            let session = async {
                // Only this channel looks the name up, so a peer whose name server is slow ties up
                // one thread at most.
                let (control, found) =
                    self.connect(Channel::Control, &*name, &mut backoff, &mut suspects).await;
                others.spawn(self.clone().keep(Channel::Chunks, found));
                others.spawn(self.clone().keep(Channel::Bulk, found));
                carry(&self.links[Channel::Control], control).await;
            };
            tokio::select! {
                () = session => {}
                Ok(()) = address.changed() => {}
            }
            others.shutdown().await;
        }
    }

    async fn keep(self: Arc<Self>, channel: Channel, address: SocketAddr) {
        let (mut backoff, mut suspects) = (Backoff::default(), Suspects::default());
        loop {
            let (stream, _) = self.connect(channel, address, &mut backoff, &mut suspects).await;
            carry(&self.links[channel], stream).await;
        }
    }

    async fn connect(
        &self,
        channel: Channel,
        address: impl ToSocketAddrs + Copy + std::fmt::Display,
        backoff: &mut Backoff,
        suspects: &mut Suspects,
    ) -> (Established, SocketAddr) {
        let (link, mut handshake_time) = (&self.links[channel], HANDSHAKE_TIME);
        loop {
            backoff.wait().await;
            link.allowed().await;
            // Boxed, so that the handshake's large state is freed once it is over.
            match Box::pin(self.attempt(link, address, &mut handshake_time, suspects)).await {
                Ok(connected) => return connected,
                Err(Failure::Mismatch(_, mismatch)) => link.report(mismatch),
                Err(Failure::Io(error)) => {
                    tracing::debug!(peer = %link.peer, %address, "cannot connect: {error}");
                }
            }
        }
    }

    /// Doubles `handshake_time` if that was not enough.
    async fn attempt(
        &self,
        link: &Link,
        address: impl ToSocketAddrs + Copy,
        handshake_time: &mut Duration,
        suspects: &mut Suspects,
    ) -> Result<(Established, SocketAddr), Failure> {
        let (found, tcp) = suspects.connect(address, TcpStream::connect).await?;
        limit_silence(&tcp, *handshake_time / SILENT_PARTS)?;
        let dialed = timeout(*handshake_time, self.identity.dial(link.peer, link.channel, tcp));
        let dialed = dialed.await.unwrap_or_else(|late| Err(io::Error::from(late).into()));
        if matches!(&dialed, Err(Failure::Io(error)) if error.kind() == io::ErrorKind::TimedOut) {
            *handshake_time = LONGEST_HANDSHAKE.min(2 * *handshake_time);
        }
        let established = dialed?;
        suspects.acquit(found);
        link.on_handshake(&established);
        Ok((established, found))
    }
}

/// The addresses of a name that have taken a connection, and then finished no handshake. A forwarder
/// without a backend does that, and would always answer before the address at which the peer is.
#[derive(Default)]
struct Suspects {
    addresses: Vec<SocketAddr>,
    /// How often the other addresses have used up their head start since the last handshake.
    timeouts: u32,
}

impl Suspects {
    /// Connects to an address of `name`, which is a suspect until it is acquitted. Those that are none
    /// yet get a head start, which doubles whenever it was not enough.
    async fn connect<T, F: Future<Output = io::Result<T>>>(
        &mut self,
        name: impl ToSocketAddrs + Copy,
        connect: impl Fn(SocketAddr) -> F,
    ) -> io::Result<(SocketAddr, T)> {
        let connect = |address| {
            let connecting = connect(address);
            async move { Ok((address, connecting.await?)) }
        };
        let mut connected = None;
        if !self.addresses.is_empty() {
            let mut others = Vec::from_iter(lookup_host(name).await?);
            self.addresses.retain(|it| others.contains(it));
            others.retain(|it| !self.addresses.contains(it));
            let head_start = LONGEST_WAIT * (1 << self.timeouts.min(HEAD_START_DOUBLINGS));
            match timeout(head_start, first_to_answer(&others[..], connect)).await {
                Ok(outcome) => connected = outcome.ok(),
                Err(_) => self.timeouts = self.timeouts.saturating_add(1),
            }
        }
        let (address, connection) = match connected {
            Some(connected) => connected,
            None => {
                self.addresses.clear();
                first_to_answer(name, connect).await?
            }
        };
        self.addresses.push(address);
        Ok((address, connection))
    }

    fn acquit(&mut self, address: SocketAddr) {
        self.addresses.retain(|it| *it != address);
        self.timeouts = 0;
    }
}

/// Connects to one of the addresses of a name. The first attempt lasts for as long as the kernel lets
/// it, since the peer may be far away. Brief ones follow beside it, since the peer may have been away,
/// and knocks, since it may be back only for a moment.
///
/// The lookup has no time limit of ours, since it cannot be cancelled: giving up would only start
/// another beside it.
async fn first_to_answer<T, F: Future<Output = io::Result<T>>>(
    name: impl ToSocketAddrs + Copy,
    connect: impl Fn(SocketAddr) -> F,
) -> io::Result<T> {
    let addresses = async || lookup_host(name).await.map(Vec::from_iter);
    let first_addresses = addresses().await?;
    let patient = async {
        let mut outcome = Err(io::ErrorKind::AddrNotAvailable.into());
        for &address in &first_addresses {
            outcome = connect(address).await;
            if outcome.is_ok() {
                break;
            }
        }
        outcome
    };
    let brief = async {
        sleep(CONNECT_TIME).await;
        let mut backoff = Backoff::default();
        loop {
            backoff.wait().await;
            // From the end, since the patient attempt is stuck nearer the front.
            for address in addresses().await?.into_iter().rev() {
                if let Ok(Ok(connected)) = timeout(CONNECT_TIME, connect(address)).await {
                    return Ok(connected);
                }
            }
        }
    };
    let knocks = async {
        let mut next = Instant::now() + KNOCK_TIME;
        for &address in first_addresses.iter().cycle() {
            sleep_until(next).await;
            next = Instant::now() + KNOCK_TIME;
            if let Ok(Ok(connected)) = timeout_at(next, connect(address)).await {
                return Some(connected);
            }
        }
        None
    };
    tokio::select! {
        outcome = patient => outcome,
        outcome = brief => outcome,
        Some(connected) = knocks => Ok(connected),
    }
}

/// Spaces attempts that fail quickly. One that follows a lasting connection starts at once.
#[derive(Default)]
struct Backoff {
    last_attempt: Option<Instant>,
    wait: Duration,
}

impl Backoff {
    async fn wait(&mut self) {
        if self.last_attempt.is_some_and(|last| last.elapsed() < LONGEST_WAIT) {
            self.wait = (self.wait * 2).clamp(FIRST_WAIT, LONGEST_WAIT);
            sleep(self.wait).await;
        } else {
            self.wait = Duration::ZERO;
        }
        self.last_attempt = Some(Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: &str = "127.0.0.1:7500";

    #[tokio::test(start_paused = true)]
    async fn a_peer_whose_answer_takes_longer_than_a_brief_attempt_is_reached() {
        let distant = async |_| {
            sleep(CONNECT_TIME + LONGEST_WAIT).await;
            Ok(())
        };
        first_to_answer(PEER, distant).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_that_was_away_is_reached_though_the_first_attempt_hangs() {
        let is_away = std::cell::Cell::new(true);
        let returning = async |_| {
            if is_away.replace(false) { std::future::pending().await } else { Ok(()) }
        };
        first_to_answer(PEER, returning).await.unwrap();
    }

    /// How long it takes until the peer is reached, at the last of three addresses, whose answer takes
    /// `round_trip`. The first is dead, and the second takes every connection and hangs up.
    async fn time_to_pass_a_forwarder(round_trip: Duration) -> Duration {
        let name = [1, 2, 3].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let connect = async |address: SocketAddr| {
            sleep([LONGEST_HANDSHAKE, Duration::ZERO, round_trip][address.port() as usize - 1])
                .await;
            Ok(())
        };
        let (mut suspects, began) = (Suspects::default(), Instant::now());
        while suspects.connect(&name[..], connect).await.unwrap().0 != name[2] {
            assert!(began.elapsed() < Duration::from_secs(60), "the peer is never reached");
        }
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_is_reached_though_an_earlier_address_of_its_name_accepts_and_hangs_up() {
        assert!(time_to_pass_a_forwarder(Duration::from_millis(50)).await < LONGEST_WAIT);
        assert!(time_to_pass_a_forwarder(2 * LONGEST_WAIT).await < 5 * CONNECT_TIME);
    }

    #[tokio::test(start_paused = true)]
    async fn an_address_that_failed_one_handshake_is_soon_tried_again_if_the_other_is_dead() {
        let name = [1, 2].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let connect = async |address| {
            if address == name[0] { Ok(()) } else { std::future::pending().await }
        };
        let (mut suspects, began) = (Suspects::default(), Instant::now());
        for _ in 0..2 {
            assert_eq!(suspects.connect(&name[..], connect).await.unwrap().0, name[0]);
        }
        assert_eq!(began.elapsed(), LONGEST_WAIT);
    }

    /// The link comes back for one second, and the kernel repeats a SYN once a second,
    /// which is its best. A handshake takes four round trips of 100 ms, and must end within that second.
    #[tokio::test(start_paused = true)]
    async fn a_peer_whose_link_is_up_for_a_second_at_a_time_is_reached_whenever_it_is_up() {
        const LATEST_SYN: Duration = Duration::from_millis(600);
        let mut missed = Vec::new();
        for down_for_ms in (100..9000).step_by(100) {
            let up_at = Instant::now() + Duration::from_millis(down_for_ms);
            let flapping = async |_| {
                while !(up_at..up_at + LATEST_SYN).contains(&Instant::now()) {
                    sleep(Duration::from_secs(1)).await;
                }
                Ok(())
            };
            let down_at = up_at + Duration::from_secs(1);
            let dialed = timeout_at(down_at, first_to_answer(PEER, flapping));
            missed.extend(dialed.await.is_err().then_some(down_for_ms));
        }
        assert!(missed.is_empty(), "it misses a link that is back at {missed:?} ms");
    }
}
