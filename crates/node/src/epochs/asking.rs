//! Calling validators for what the mesh cannot tell: a missed handover, or that a leaver may go (rules H5 and H15).
//!
//! A node cannot tell a peer that is down from one that has entered a later epoch, and no longer takes its key or has
//! another. So whenever the log does not move, it asks the peers that it has no connection to.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use ed25519_dalek::SigningKey;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::IteratorRandom;
use tidelog_core::{NodeId, Sizes, ValidatorId, ValidatorSet};
use tidelog_net::Channel;
use tokio::task::spawn_blocking;
use tokio::time::{MissedTickBehavior, interval};

use super::calls::{Answer, Request, call};
use super::known::{Known, Listing, Role};
use super::tracker::Epochs;
use crate::status::StatusBoard;

/// The time between two calls, and between two to the same node.
const CALL_EVERY: Duration = Duration::from_millis(100);
const REST: Duration = Duration::from_millis(400);
/// While blocks come at least this often, the node is in the cluster's epoch.
const QUIET: Duration = Duration::from_secs(1);

/// Runs until the node may be switched off.
pub(super) async fn run(epochs: Arc<Epochs>, board: Arc<StatusBoard>) {
    let (mut calls, mut turns) = (FuturesUnordered::new(), Turns::default());
    let (mut release, mut ticks) = (Release::default(), interval(CALL_EVERY));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let own_seat = epochs.config.me.seat();
    while epochs.known().role != Role::Leaver || !epochs.is_released.load(Relaxed) {
        tokio::select! {
            _ = ticks.tick() => {
                let known = epochs.known();
                let callee = turns.begin(worth_calling(&epochs, &known, &board));
                calls.extend(callee.map(|callee| ask(&epochs, known.clone(), callee.clone())));
            }
            Some((callee, word)) = calls.next() => {
                turns.end(callee);
                if let Some((word, seat)) = word.zip(own_seat)
                    && release.hear(word, seat, epochs.known().cluster.sizes())
                    && board.has_nothing_left_over(epochs.known().epoch())
                {
                    epochs.is_released.store(true, Relaxed);
                    tracing::info!("its shares are restored, so this validator may be switched off");
                }
            }
        }
    }
}

fn worth_calling<'a>(epochs: &Epochs, known: &'a Known, board: &StatusBoard) -> Vec<&'a Listing> {
    let quiet = board.time_at_work_without_a_block().filter(|_| known.role == Role::Member);
    // A call would displace one in which it hands on.
    let is_handing_on = known.role == Role::Leaver && !board.has_nothing_left_over(known.epoch());
    if known.role == Role::Keyless || is_handing_on || quiet.is_some_and(|time| time < QUIET) {
        return Vec::new();
    }
    // Until it is at work, it may not be reading what its connections bring.
    let is_heard = |id| quiet.is_some() && epochs.mesh.is_connected(id, Channel::Control);
    let others = known.validators().filter(|it| it.node.id != epochs.config.me.node);
    others.filter(|it| !is_heard(it.node.id)).collect()
}

/// Takes the proof that `callee` has. If this is a leaver, returns what a member has said instead.
async fn ask(epochs: &Arc<Epochs>, known: Arc<Known>, callee: Listing) -> (NodeId, Option<Word>) {
    let mut word = None;
    let own = key_to_call_with(epochs, &known).await;
    // A leaver is told nothing of the epochs after the one that it left at, though its cluster file may have them.
    let listed = known.listing_of(known.own_key.verifying_key().as_bytes());
    let epoch = listed.map_or(u64::MAX, |it| it.last_epoch + 1).min(known.epoch());
    match call(epochs, &own, &callee, &Request::News(epoch)).await {
        Ok((_, Answer::Proof(handover))) => {
            let epochs = epochs.clone();
            if let Ok(Err(why)) = spawn_blocking(move || epochs.learn(handover)).await {
                tracing::debug!(peer = %callee.node.id, "was given a false handover proof: {why}");
            }
        }
        Ok((key, Answer::NoProof { has_entered: true, is_seat_restored, has_all_shares })) => {
            let from = known.validators().find(|it| *it.key.as_bytes() == key);
            let from = from.and_then(|it| it.seat).filter(|_| known.role == Role::Leaver);
            word = from.map(|from| Word { from, is_seat_restored, has_all_shares });
        }
        Ok(_) => {}
        Err(error) => tracing::debug!(peer = %callee.node.id, "a call has failed: {error}"),
    }
    (callee.node.id, word)
}

/// A thief of the present key can take all of that key's turns at every callee. So half of the calls are made with a key
/// that the missed handover may have put in force.
async fn key_to_call_with(epochs: &Epochs, known: &Known) -> SigningKey {
    let keys = epochs.keys.clone();
    let coming = match known.role != Role::Leaver && rand::random() {
        true => spawn_blocking(move || keys.any_coming_key()).await.ok().flatten(),
        false => None,
    };
    coming.unwrap_or_else(|| known.own_key.clone())
}

/// Who is being called, and who has just been. A callee that hangs holds up no other.
#[derive(Default)]
struct Turns {
    busy: BTreeSet<NodeId>,
    ended: BTreeMap<NodeId, Instant>,
}

impl Turns {
    fn begin<'a>(&mut self, candidates: Vec<&'a Listing>) -> Option<&'a Listing> {
        self.ended.retain(|_, at| at.elapsed() < REST);
        let is_free = |id| !self.busy.contains(id) && !self.ended.contains_key(id);
        let free = candidates.into_iter().filter(|it| is_free(&it.node.id));
        free.choose(&mut rand::rng()).inspect(|it| _ = self.busy.insert(it.node.id))
    }

    fn end(&mut self, callee: NodeId) {
        self.busy.remove(&callee);
        self.ended.insert(callee, Instant::now());
    }
}

/// What a member that has entered the epoch that a leaver left at says to it.
struct Word {
    from: ValidatorId,
    is_seat_restored: bool,
    has_all_shares: bool,
}

/// What a leaver has heard so far.
#[derive(Default)]
struct Release {
    entered: ValidatorSet,
    say_restored: ValidatorSet,
    have_all_shares: ValidatorSet,
}

impl Release {
    /// Returns whether the leaver of `seat` may go. An honest member must have the proof, and the successor must have
    /// said that it is restored. If that is a lie, the seat is one of the f faulty ones (rule H15). A removed seat has
    /// no successor. So many seats must then have all shares that every batch outlasts any f of them (rule H12).
    fn hear(&mut self, word: Word, seat: ValidatorId, sizes: &Sizes) -> bool {
        let f = sizes.newest().f;
        self.have_all_shares.extend(word.has_all_shares.then_some(word.from));
        self.entered.insert(word.from);
        if word.is_seat_restored {
            self.say_restored.insert(word.from);
        }
        self.entered.len() > f
            && (self.say_restored.contains(seat)
                || self.say_restored.len() > f
                || sizes.endangered(self.have_all_shares.iter(), f).is_none())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the leaver of seat 0 of seven may go after each of `words`.
    fn verdicts(words: &[(u16, bool)]) -> Vec<bool> {
        let mut release = Release::default();
        let hear = |&(from, is_seat_restored): &(u16, bool)| {
            let word = Word { from: ValidatorId(from), is_seat_restored, has_all_shares: false };
            release.hear(word, ValidatorId(0), &Sizes::of(7))
        };
        words.iter().map(hear).collect()
    }

    #[test]
    fn f_liars_cannot_send_a_leaver_away_before_its_successor_is_restored() {
        let words = [(5, true), (6, true), (6, true), (0, false), (1, false), (1, true)];
        assert_eq!(verdicts(&words), [false, false, false, false, false, true]);
    }

    #[test]
    fn a_restored_successor_releases_its_leaver_once_an_honest_member_has_the_proof() {
        assert_eq!(verdicts(&[(0, true), (1, false), (2, false)]), [false, false, true]);
    }
}
