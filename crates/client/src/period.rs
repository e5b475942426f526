//! Finding the slots of a period, with proof (rule T8).
//!
//! A source shows the two blocks between which the time comes. Or it orders a barrier, which shows that the time has not come.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use tidelog_api::{FoundTime, MAX_SMALL_RESPONSE_BYTES, TimeRequest};
use tidelog_core::{Block, Cluster, Committee, Slot, TimeProof, Timestamp};
use tokio::time::{Instant, sleep};

use crate::audit::Auditor;
use crate::connection::Stub;
use crate::error::Lie;
use crate::members::numbered;
use crate::past::Past;
use crate::race::first_answer;
use crate::validators::Validators;
use crate::{Error, PeriodError, charters};

/// How soon a read asks again whether the log has got a time, or a later one.
const PAUSE: Duration = Duration::from_millis(500);
/// How long a read waits for the log's time to reach one that has passed by the reader's clock.
const LAG_WAIT: Duration = Duration::from_secs(10);

/// Those nodes take the question for another, so their true answers seem false.
const EARLIER_RELEASE: &str = "the nodes still run a release before 0.4.0, which this one cannot \
    ask for a period; use that release, or wait for the cut-over";

/// Where the log's time reaches some time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reached {
    /// With this slot. Those of a new cluster's first moments, which have no time, count as having its first one.
    At(Slot),
    /// Not yet. All that was saved before the question is before the slot `end`, and no later than `time`.
    NotYet {
        /// A length that the log has had since then.
        end: Slot,
        /// Its time at that length.
        time: Timestamp,
    },
}

impl Reached {
    pub(crate) fn slot(self) -> Result<Slot, Error> {
        match self {
            Self::At(slot) => Ok(slot),
            Self::NotYet { time, .. } => Err(PeriodError::Open(time).into()),
        }
    }
}

/// For a read that `follows`, this outlasts the failures that the read itself would.
pub(crate) async fn find(
    validators: &Validators,
    time: Timestamp,
    follows: bool,
) -> Result<Reached, Error> {
    loop {
        match search(validators, time, follows).await {
            Err(Error::TimeNotAgreed) if follows => sleep(PAUSE).await,
            found => return Ok(found?.0),
        }
    }
}

/// Where a period ends for a read that does not follow. A block's time can lag behind the reader's
/// clock, and the reader would take a period for finished to which the log may still add.
pub(crate) async fn find_end(validators: &Validators, until: Timestamp) -> Result<Reached, Error> {
    let is_over = until <= Timestamp::at(UNIX_EPOCH.elapsed().unwrap_or_default());
    let give_up_at = Instant::now() + LAG_WAIT.min(validators.options.timeout);
    loop {
        match find(validators, until, false).await? {
            Reached::NotYet { .. } if is_over && Instant::now() < give_up_at => sleep(PAUSE).await,
            Reached::NotYet { time, .. } if is_over => return Err(Error::TimeLags(time)),
            reached => return Ok(reached),
        }
    }
}

/// The first slot that shows `time` or a later one. Unlike [`find`], this passes over those that have no time.
pub(crate) async fn first_slot_showing(
    validators: &Validators,
    time: Timestamp,
) -> Result<Slot, Error> {
    let (reached, earlier) = search(validators, time, false).await?;
    reached.slot().map(|_| earlier.end_slot())
}

/// Where `time` is reached, and the block of the slot before that.
async fn search(
    validators: &Validators,
    time: Timestamp,
    follows: bool,
) -> Result<(Reached, Block), Error> {
    let ask = |source, stub: Stub| async move {
        let (source, challenge) = (numbered(source), rand::random::<[u8; 32]>());
        let request =
            TimeRequest { time: time.millis(), challenge: Bytes::copy_from_slice(&challenge) };
        let answer =
            stub.max_decoding_message_size(MAX_SMALL_RESPONSE_BYTES).find_time(request).await;
        let answer = answer.map_err(|status| Error::from_status(source, &status))?.into_inner();
        verify((validators.epochs.committee()?, validators.past()), time, &challenge, answer)
            .map_err(|lie| lie.by(source))
    };
    let plan = || validators.plan_of_read(None, follows);
    let answer = first_answer(validators, plan, ask).await;
    if let Err(Error::FalseAnswer { .. } | Error::Unserved(_)) = answer {
        let has_timestamps = |it: &Cluster| it.charter().terms().protocol.has_timestamps();
        let present = charters::look_for(validators, false, has_timestamps).await;
        if present.is_ok_and(|it| !has_timestamps(&it)) {
            return Err(Error::Setup(EARLIER_RELEASE.into()));
        }
    }
    let (earlier, reached) = answer?;
    let cluster = &validators.epochs.members().cluster;
    let reached = match (earlier.time().filter(|_| earlier.slot_count > 0), reached) {
        (Some(_), Some(block)) => Ok(Reached::At(block.first_slot)),
        (Some(time), None) => Ok(Reached::NotYet { end: earlier.end_slot(), time }),
        (None, Some(_)) if cluster.has_time_from_start() => Ok(Reached::At(Slot(0))),
        (None, Some(block)) => {
            Err(PeriodError::BeforeTime(block.time().unwrap_or_default()).into())
        }
        (None, None) => Err(Error::TimeNotAgreed),
    };
    Ok((reached?, earlier))
}

/// The block of a slot before `time`, and that of the next slot if that has reached it.
fn verify(
    (committee, past): (Arc<Committee>, Option<Past>),
    time: Timestamp,
    challenge: &[u8],
    mut answer: FoundTime,
) -> Result<(Block, Option<Block>), Lie> {
    if let Some(barrier) = answer.barrier.take() {
        let block = Auditor::new(committee).barrier_order(barrier, challenge)?.block;
        return (block.time() < Some(time)).then_some((block, None)).ok_or(Lie::Stale);
    }
    let proof = TimeProof::try_from(answer)?;
    match past {
        Some(past) => {
            let mut epochs = Vec::new();
            proof.verify_by(time, |block, acks| {
                past.cluster.verify_order(&[*block], acks).map(|it| epochs.push(it))
            })?;
            epochs.into_iter().try_for_each(|epoch| past.require_trusted(epoch))?;
        }
        None => proof.verify(&*committee, time)?,
    }
    Ok((proof.parent, Some(proof.block)))
}
