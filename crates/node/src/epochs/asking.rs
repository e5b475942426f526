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
use tidelog_core::{NodeId, ValidatorId, ValidatorSet};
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
    let (mut releases, mut ticks) = (BTreeMap::<_, Release>::new(), interval(CALL_EVERY));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    while epochs.known().role != Role::Leaver || !epochs.is_released.load(Relaxed) {
        tokio::select! {
            _ = ticks.tick() => {
                let known = epochs.known();
                let callee = turns.begin(worth_calling(&epochs, &known, &board));
                calls.extend(callee.map(|callee| ask(&epochs, known.clone(), callee.clone())));
            }
            Some((callee, word)) = calls.next() => {
                turns.end(callee);
                let known = epochs.known();
                if let Some(word) = word
                    && releases.entry(known.epoch()).or_default().hear(word, known.cluster.thresholds().f)
                    && !is_handing_on(&epochs, &known, &board)
                {
                    let epochs = epochs.clone();
                    _ = spawn_blocking(move || epochs.release()).await;
                    tracing::info!("its shares are restored, so this validator may be switched off");
                }
            }
        }
    }
}

fn is_handing_on(epochs: &Epochs, known: &Known, board: &StatusBoard) -> bool {
    known.role == Role::Leaver
        && !known.is_expelled(epochs.config.me.node)
        && !board.has_nothing_left_over(known.epoch())
}

fn worth_calling<'a>(epochs: &Epochs, known: &'a Known, board: &StatusBoard) -> Vec<&'a Listing> {
    let quiet = board.time_at_work_without_a_block().filter(|_| known.role == Role::Member);
    // A call would displace one in which it hands on.
    if known.role == Role::Keyless
        || is_handing_on(epochs, known, board)
        || quiet.is_some_and(|time| time < QUIET)
    {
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
    let listed = listed.filter(|_| known.role != Role::Early);
    let epoch = listed.map_or(u64::MAX, |it| it.last_epoch + 1).min(known.epoch());
    match call(epochs, &own, &callee, &Request::News(epoch)).await {
        Ok((_, Answer::Proof(handover))) => {
            let epochs = epochs.clone();
            if let Ok(Err(why)) = spawn_blocking(move || epochs.learn(handover)).await {
                tracing::debug!(peer = %callee.node.id, "was given a false handover proof: {why}");
            }
        }
        Ok((key, Answer::NoProof { has_entered: true, is_seat_restored, are_old_codes_kept })) => {
            let from = known.validators().find(|it| *it.key.as_bytes() == key);
            let from = from.and_then(|it| it.seat).filter(|_| known.role == Role::Leaver);
            word = from.map(|from| {
                let own = known.listing_of(known.own_key.verifying_key().as_bytes());
                let is_successor =
                    own.is_some_and(|it| it.seat == Some(from) && known.removal_of(it).is_none());
                Word { from, is_successor, is_seat_restored, are_old_codes_kept }
            });
            // The seats of two epochs may have more than f liars together.
            word = word.filter(|_| known.epoch() == epochs.known().epoch());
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
    is_successor: bool,
    is_seat_restored: bool,
    are_old_codes_kept: bool,
}

/// What a leaver has heard so far from the members of one epoch.
#[derive(Default)]
struct Release {
    say_old_codes_are_kept: ValidatorSet,
    say_restored: ValidatorSet,
    successor_says_restored: bool,
}

impl Release {
    /// Returns whether the leaver may go. An honest member must have the proof, and have seen that the batches of
    /// other sizes need no leaver (rule H12). A successor must have said that it is restored. If that is a lie, its seat
    /// is one of the `f` faulty ones (rule H15).
    fn hear(&mut self, word: Word, f: usize) -> bool {
        self.say_old_codes_are_kept.extend(word.are_old_codes_kept.then_some(word.from));
        self.say_restored.extend(word.is_seat_restored.then_some(word.from));
        self.successor_says_restored |= word.is_successor && word.is_seat_restored;
        self.say_old_codes_are_kept.len() > f
            && (self.successor_says_restored || self.say_restored.len() > f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn word(from: u16, is_seat_restored: bool, are_old_codes_kept: bool) -> Word {
        Word {
            from: ValidatorId(from),
            is_successor: from == 0,
            is_seat_restored,
            are_old_codes_kept,
        }
    }

    #[test]
    fn a_successor_and_f_liars_cannot_send_a_leaver_away_while_batches_of_another_size_need_it() {
        let mut release = Release::default();
        assert!((0..7).all(|from| !release.hear(word(from, true, from < 2), 2)));
        assert!(release.hear(word(2, false, true), 2));
    }

    /// Whether the leaver of seat 0 of seven may go after each of `words`.
    fn verdicts(words: &[(u16, bool)]) -> Vec<bool> {
        let mut release = Release::default();
        let hear = |&(from, is_seat_restored): &(u16, bool)| {
            release.hear(word(from, is_seat_restored, true), 2)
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
