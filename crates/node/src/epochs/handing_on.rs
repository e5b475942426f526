//! A leaver has members save what it has accepted, and could not get ordered (rule H14).
//!
//! It may have missed the last blocks, so it first asks which batches those hold. Of the others, it gives each piece
//! to one member, which names a slot. That may be a lie, so f + 1 must confirm what the slot holds.
//!
//! At most one honest member can get a piece ordered at any time. Its *lease* on the piece ends at a block, and the
//! leaver turns to another member only once the log has passed that. The next one then finds the piece, or it is void.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tidelog_core::{Batch, BlockNumber, Digest, Header, Lease, NodeId, Thresholds};
use tidelog_protocol::Input;
use tidelog_store::Store;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::calls::{Answer, MOST_BATCHES, Request, call, call_without_limit};
use super::known::{Listing, Role};
use super::notes;
use super::piece::{self, Contents};
use super::tracker::Epochs;
use crate::status::StatusBoard;

/// The time between two looks for batches that are left over, and between two calls to one member.
const PAUSE: Duration = Duration::from_millis(100);
/// How soon a batch that could not be read is tried again.
const READ_AGAIN: Duration = Duration::from_secs(10);
/// How long one member may take over a piece, and what is added each time that one has taken longer.
const PATIENCE: Duration = Duration::from_secs(30);
const PATIENCE_STEP: Duration = Duration::from_secs(10);

/// Runs for as long as the orderer that takes these `inputs`.
pub(crate) async fn hand_on(
    epochs: Arc<Epochs>,
    board: Arc<StatusBoard>,
    store: Arc<Store>,
    inputs: mpsc::Sender<Input>,
) {
    let work = async {
        _ = epochs.watch_known().wait_for(|known| known.role == Role::Leaver).await;
        // The board's list is a moment behind the orderer's.
        let mut seen = BTreeSet::new();
        loop {
            let (mut pieces, mut pause) = (VecDeque::new(), PAUSE);
            let mut left_over = board.left_over();
            left_over.retain(|(header, _)| !seen.contains(&header.root));
            for root in ordered_among(&epochs, &left_over).await {
                seen.insert(root);
                _ = inputs.send(Input::HandedOn(root)).await;
            }
            for (Header { root, .. }, _) in left_over {
                if seen.contains(&root) {
                    continue;
                }
                match read(store.clone(), root).await {
                    Ok(its) => {
                        pieces.extend(its.into_iter().map(|piece| (root, piece)));
                        seen.insert(root);
                    }
                    Err(why) => {
                        tracing::warn!("cannot hand on a batch that it has accepted: {why}");
                        pause = READ_AGAIN;
                    }
                }
            }
            if !pieces.is_empty() {
                save_all(&epochs, pieces, &inputs).await;
            }
            sleep(pause).await;
        }
    };
    let mut known = epochs.watch_known();
    tokio::select! {
        biased;
        () = inputs.closed() => {}
        _ = known.wait_for(|known| known.is_expelled(epochs.config.me.node)) => {}
        () = work => {}
    }
}

/// The roots of those of `batches` that were ordered in the leaver's own lane.
async fn ordered_among(epochs: &Epochs, batches: &[(Header, BlockNumber)]) -> Vec<Digest> {
    let mut roots = Vec::new();
    for batches in batches.chunks(MOST_BATCHES) {
        let request = &Request::Ordered(batches.iter().map(|it| (it.0.tip(), it.1)).collect());
        let read = |answer| if let Answer::Ordered(it) = answer { Some(it) } else { None };
        let verdicts = agreed(epochs, |it| async move { ask(epochs, &it, request, read).await });
        let ordered = batches.iter().zip(verdicts.await).filter(|(_, is_ordered)| *is_ordered);
        roots.extend(ordered.map(|((header, _), _)| header.root));
    }
    roots
}

type Failure = Box<dyn std::error::Error + Send + Sync>;

async fn read(store: Arc<Store>, root: Digest) -> Result<Vec<Batch>, Failure> {
    let read = move || {
        let batch = store.own_batch(&root)?.and_then(Batch::parse);
        Ok(piece::split(&batch.ok_or("it is damaged; restart to give it up")?))
    };
    spawn_blocking(read).await?
}

/// Who may have sealed a piece that is not yet ordered. It is durable before that member is given one.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Leased {
    to: Option<NodeId>,
    /// No lease so far was longer than the first with this many doublings.
    doublings: u8,
}

impl Leased {
    /// What a note that is damaged beyond repair counts as: a lease of no present member, and so
    /// long that no real one is longer before 5 (f + 1) have failed.
    const UNKNOWN: Self = Self { to: Some(NodeId(u16::MAX)), doublings: 4 };

    fn blocks(self) -> u64 {
        (2 * Lease::LEAST_BLOCKS) << self.doublings.min(32)
    }
}

/// Each piece comes with the root of its batch, which the orderer forgets with its last piece. The leaver stays with
/// a member until that fails it. A piece that fails goes last, so that it holds up no other.
async fn save_all(
    epochs: &Epochs,
    mut pieces: VecDeque<(Digest, Batch)>,
    inputs: &mpsc::Sender<Input>,
) {
    let path = epochs.config.data().join("leased");
    let mut leased = notes::read(&path).await.unwrap_or(Leased::UNKNOWN);
    let holder = epochs.known().validators().position(|it| Some(it.node.id) == leased.to);
    let mut turn = holder.unwrap_or(epochs.config.me.node.0.into());
    let (mut patience, mut failed_leases) = (PATIENCE, 0);
    while let Some((root, piece)) = pieces.pop_front() {
        let known = epochs.known();
        let Thresholds { n, f, .. } = known.cluster.thresholds();
        let member = known.validators().nth(turn % n).expect("that is a seat");
        if leased.to.take_if(|it| *it != member.node.id).is_some() {
            outlast(epochs, leased.blocks()).await;
            // Liars alone cannot make the leases longer, and so the waits.
            failed_leases = (failed_leases + 1) % (f + 1);
            leased.doublings = leased.doublings.saturating_add((failed_leases == 0).into());
        }
        let attempt = async {
            let head = reach(epochs, member, &Request::Head);
            let Some(Answer::Head(head)) = timeout(patience, head).await? else {
                return Ok(None);
            };
            if leased.to.replace(member.node.id).is_none() {
                notes::write(&path, &leased).await;
            }
            timeout(patience, save(epochs, member, head.plus(leased.blocks()), piece.clone())).await
        };
        match attempt.await {
            Ok(Some(())) if pieces.iter().any(|it| it.0 == root) => {}
            Ok(Some(())) => {
                tracing::info!(%root, "a member has saved a batch that this validator had accepted");
                _ = inputs.send(Input::HandedOn(root)).await;
            }
            failure => {
                patience += PATIENCE_STEP * u32::from(failure.is_err());
                turn += 1;
                pieces.push_back((root, piece));
            }
        }
    }
}

/// The answer of `member`, unless it does not run with that key. Any other failure is repeated, since it may still be busy with a
/// piece, and to turn to another costs a whole lease.
async fn reach(epochs: &Epochs, member: &Listing, request: &Request) -> Option<Answer> {
    loop {
        sleep(PAUSE).await;
        match call_without_limit(epochs, &epochs.known().own_key, member, request).await {
            Ok((key, answer)) => return (key == *member.key.as_bytes()).then_some(answer),
            Err(error) if error.kind() == ErrorKind::ConnectionRefused => return None,
            Err(_) => {}
        }
    }
}

/// Returns once an honest member has found `piece` in the log, or with `None` if `member` fails it.
async fn save(epochs: &Epochs, member: &Listing, last: BlockNumber, piece: Batch) -> Option<()> {
    let (request, me) = (Request::SaveBy(last, piece.bytes().clone()), epochs.config.me.node);
    let Answer::Saved { slot, chunks } = reach(epochs, member, &request).await? else {
        return None;
    };
    let code = Thresholds::SIZES.contains(&chunks).then(|| Thresholds::of(chunks))?;
    let contents = spawn_blocking(move || Contents::of_piece(&piece, me, code)).await.ok()?;
    let request = &Request::Confirm(slot, contents);
    let is_confirmed = |answer| matches!(answer, Answer::Confirmed).then_some(());
    agreed(epochs, |it| async move { ask(epochs, &it, request, is_confirmed).await }).await;
    Some(())
}

/// Returns once the log has grown by so many `blocks`. Every lease that an honest member got before has then expired.
async fn outlast(epochs: &Epochs, blocks: u64) {
    tracing::info!("waiting for {blocks} blocks, so that a member's lease on a piece expires");
    let read = |answer| if let Answer::Head(block) = answer { Some(block) } else { None };
    let has_grown = |member| async move {
        let head = || ask(epochs, &member, &Request::Head, read);
        let end = head().await.plus(blocks);
        while head().await < end {}
    };
    agreed(epochs, has_grown).await
}

/// Repeats `request` until `member` itself has given an answer that can be `read`.
async fn ask<T>(
    epochs: &Epochs,
    member: &Listing,
    request: &Request,
    read: fn(Answer) -> Option<T>,
) -> T {
    loop {
        sleep(PAUSE).await;
        if let Ok((key, answer)) = call(epochs, &epochs.known().own_key, member, request).await
            && key == *member.key.as_bytes()
            && let Some(answer) = read(answer)
        {
            return answer;
        }
    }
}

/// Waits until f + 1 members of one charter have given the same `answer`.
async fn agreed<T: Clone + Ord, F: Future<Output = T>>(
    epochs: &Epochs,
    answer: impl Fn(Listing) -> F,
) -> T {
    let mut changes = epochs.watch_known();
    loop {
        let known = &changes.borrow_and_update().clone();
        let mut answers = FuturesUnordered::from_iter(known.validators().cloned().map(&answer));
        let mut counts = BTreeMap::<T, usize>::new();
        loop {
            let answer = tokio::select! {
                Some(answer) = answers.next() => answer,
                _ = changes.changed() => break,
            };
            let count = counts.entry(answer.clone()).or_default();
            *count += 1;
            if *count > known.cluster.thresholds().f {
                return answer;
            }
        }
    }
}
