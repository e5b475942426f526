//! Who is told what in a call (rules H14, H15 and M9).
//!
//! A former key gets the proofs up to the one that retired it (a leaver's, up to the cut-over), whether its shares are still needed, which of its own batches
//! were ordered, the number of blocks, and the slots of the pieces that it has handed on. It learns nothing else.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidelog_core::{Batch, BlockNumber, Chunk, Digest, FullBlock, Slot, Tip, ValidatorId, codec};
use tidelog_net::Call;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;

use super::calls::{Answer, MOST_SHARE_BYTES, Request};
use super::known::{Known, Listing, Role};
use super::piece::{self, Contents};
use super::taking_on::TakingOn;
use super::tracker::Epochs;
use crate::config::applicants;
use crate::port::Port;
use crate::reading::LogStores;
use crate::status::StatusBoard;

/// What all callers together may take of the uplink for proofs. Each key has an even part.
const PROOF_BYTES_PER_S: f64 = 1e6;
/// A leaver stops reading for one answer after this long, so that a slow archive does not outlast the call.
const READING_TIME: Duration = Duration::from_secs(2);

/// Answers calls for ever, one at a time for each key.
pub(super) async fn run(
    epochs: Arc<Epochs>,
    board: Arc<StatusBoard>,
    taking_on: Arc<TakingOn>,
    port: Arc<Port>,
) {
    let mut turns = BTreeMap::<_, Arc<Mutex<()>>>::new();
    loop {
        let Call { key, question, answer } = epochs.mesh.calls().next().await;
        let turn = turns.entry(key).or_default().clone().try_lock_owned();
        let (Ok(turn), Ok(request)) = (turn, codec::decode(&question)) else { continue };
        let (known, epochs, board) = (epochs.known(), epochs.clone(), board.clone());
        let seconds_a_byte = known.listings.len() as f64 / PROOF_BYTES_PER_S;
        let (taking_on, port) = (taking_on.clone(), port.clone());
        tokio::spawn(async move {
            let caller = known.listing_of(&key).cloned();
            let leaver = caller.clone().filter(|it| known.may_hand_on(it));
            let decided = match (request, leaver) {
                (Request::SaveBy(last, piece), Some(leaver)) => {
                    match taking_on.save(&epochs, board.log_stores()?, &leaver, piece, last).await {
                        Some(slot) => Answer::Saved {
                            slot,
                            chunks: epochs.known().cluster.sizes().at(slot).n,
                        },
                        None => Answer::NotSaved,
                    }
                }
                (Request::Head, Some(_)) => {
                    Answer::Head(taking_on.head(board.log_stores()?, &Batch::default()).await?)
                }
                (Request::Attestations(from), _)
                    if known.mirrors.iter().any(|it| it.signing_key == key) =>
                {
                    let attest = tokio::time::timeout(READING_TIME, port.attestations(from));
                    let (words, epoch) = attest.await.ok()??;
                    Answer::Attestations(words, epoch)
                }
                (request, _) => spawn_blocking(move || match caller {
                    Some(caller) => decide(&epochs, &board, &known, &caller, request),
                    None => tell_applicant(&epochs, &known, &key, request),
                })
                .await
                .ok()??,
            };
            let bytes = codec::encode(&decided);
            let charged = if matches!(decided, Answer::Proof(_)) { bytes.len() } else { 0 };
            // A mirror asks again as soon as it has its answer.
            let turn = (charged > 0).then_some(turn);
            _ = answer.send(bytes);
            tokio::time::sleep(Duration::from_secs_f64(charged as f64 * seconds_a_byte)).await;
            drop(turn);
            Some(())
        });
    }
}

/// A newcomer whose charter has lost to another is given the proof of that one.
fn tell_applicant(
    epochs: &Epochs,
    known: &Known,
    key: &[u8; 32],
    request: Request,
) -> Option<Answer> {
    let Request::News(epoch) = request else { return None };
    let proof = known.cluster.handovers().get(usize::try_from(epoch).ok()?)?;
    let applicants = applicants::read(epochs.config.key_path());
    applicants
        .iter()
        .any(|it| (&it.key, it.epoch) == (key, epoch))
        .then(|| Answer::Proof(proof.clone()))
}

fn decide(
    epochs: &Epochs,
    board: &StatusBoard,
    known: &Known,
    caller: &Listing,
    request: Request,
) -> Option<Answer> {
    match request {
        Request::News(epoch) if known.may_learn(caller, epoch) => {
            Some(Answer::Proof(known.cluster.handovers()[epoch as usize].clone()))
        }
        Request::News(epoch) => {
            // A former key must not find the present epoch by asking about one after another.
            let has_entered =
                epoch <= epochs.durable().borrow().number().min(caller.last_epoch + 1);
            let is_restored = |holder: &Listing, epoch| {
                board
                    .member(known, &holder.node)
                    .fresh_status()
                    .is_some_and(|it| it.is_restored_in(epoch))
            };
            let restored = known.validators().filter(|it| is_restored(it, known.epoch()));
            let are_old_codes_kept =
                has_entered && known.cluster.sizes().are_kept_by(restored.filter_map(|it| it.seat));
            let successor = known.validators().find(|it| it.seat == caller.seat);
            let is_seat_restored = match known.removal_of(caller) {
                Some(_) => are_old_codes_kept,
                None => has_entered && successor.is_some_and(|it| is_restored(it, epoch)),
            };
            Some(Answer::NoProof { has_entered, is_seat_restored, are_old_codes_kept })
        }
        Request::Confirm(slot, contents) if contents.nonce == piece::nonce(caller.node.id) => {
            let store = board.log_stores()?.store();
            let block = store.blocks().containing(slot).ok()??;
            let (_, header) = block.slots().find(|it| it.0 == slot && it.1.is_plain())?;
            (Contents::of_slot(header, store.sizes().at(slot)) == contents)
                .then_some(Answer::Confirmed)
        }
        Request::Ordered(batches) => {
            let blocks = board.log_stores().filter(|_| known.may_hand_on(caller))?.store().blocks();
            let was_ordered = |(batch, searched): (Tip, BlockNumber)| {
                // The end of an epoch voids all that it has not ordered (rule H6).
                let Some(last) = known.last_blocks(caller).find(|it| *it > searched) else {
                    return Some(false);
                };
                let block = |number| blocks.get(number).ok()?;
                let (lane, id) = (caller.seat?, batch.id());
                let block =
                    FullBlock::first_after((searched, last), block, |it| it.has_settled(lane, id))?;
                Some(block.headers.iter().any(|it| it.lane == lane && it.tip() == batch))
            };
            batches.into_iter().map(was_ordered).collect::<Option<_>>().map(Answer::Ordered)
        }
        Request::Retired
        | Request::SaveBy(..)
        | Request::Head
        | Request::Confirm(..)
        | Request::Attestations(_) => None,
        Request::Shares(slots, bytes) => {
            let own = known.listing_of(known.own_key.verifying_key().as_bytes())?;
            let is_successor = known.role == Role::Leaver
                && caller.last_epoch == known.epoch()
                && caller.seat.is_some()
                && (caller.seat == own.seat || known.removal_of(own).is_some());
            let stores = board.log_stores().filter(|_| is_successor)?;
            Some(Answer::Shares(read_shares(stores, slots, bytes.min(MOST_SHARE_BYTES) as usize)))
        }
    }
}

fn read_shares(
    stores: &LogStores,
    slots: Vec<(Slot, Digest)>,
    mut room: usize,
) -> Vec<Option<(ValidatorId, Chunk)>> {
    let (began, mut shares) = (std::time::Instant::now(), Vec::new());
    for (slot, header) in slots {
        let share = stores.own_share(slot, &header, rand::random());
        room = room.saturating_sub(codec::encode(&share).len());
        shares.push(share);
        if room == 0 || began.elapsed() > READING_TIME {
            break;
        }
    }
    shares
}
