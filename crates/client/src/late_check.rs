//! The task that asks silent signers about the claims under [review](crate::reviews), and has
//! contested blocks judged, whether or not any read is running (rule X15).

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tidelog_api::{MAX_SMALL_RESPONSE_BYTES, ReadRequest};
use tidelog_core::{Attestation, Attester, Block, Culprit};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::findings::SharedFindings;
use crate::judging::judge_block;
use crate::members::Members;
use crate::reviews::Open;
use crate::validators::Validators;

/// The pause before a signer is asked. It doubles up to the longest while nothing comes of that.
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// Blocks that are no further apart are asked for in one request.
const NEAR_BLOCKS: u64 = 64;

/// Starts the task, unless it runs. It ends when the client and all its reads are gone.
pub(crate) fn start(validators: &Validators) {
    let mut task = validators.late_check.lock();
    if task.as_ref().is_none_or(|it| it.is_finished()) {
        let mut validators = validators.beside_pages();
        // It would otherwise keep itself alive.
        validators.late_check = Arc::default();
        *task = Some(AbortOnDropHandle::new(tokio::spawn(run(validators))));
    }
}

async fn run(validators: Validators) {
    loop {
        let members = validators.epochs.members();
        validators.within(members.epoch(), run_in_epoch(&validators, &members)).await;
    }
}

async fn run_in_epoch(validators: &Validators, members: &Members) {
    let Ok(Some(findings)) = &members.findings else { return pending().await };
    let (signers, mut news) = (findings.borrow().payee.signers().clone(), findings.subscribe());
    let judge = async {
        loop {
            validators.reviews.update(members);
            judge_block(validators, findings);
            _ = news.changed().await;
        }
    };
    let asking = signers.iter().map(|it| keep_asking(validators, members, findings, it));
    tokio::join!(judge, join_all(asking));
}

async fn keep_asking(
    validators: &Validators,
    members: &Members,
    findings: &SharedFindings,
    signer: &Attester,
) {
    let (mut open, mut pause) = (validators.reviews.open.subscribe(), FIRST_PAUSE);
    while !findings.borrow().payee.is_proven(Culprit::Node(signer.id)) {
        drop(open.wait_for(|it| it.unheard(signer.id).next().is_some()).await);
        sleep(pause).await;
        let requests = requests(&open.borrow(), signer);
        let round = async {
            let mut words = 0;
            for request in requests {
                words += ask(validators, members, signer, request).await?;
            }
            Some(words)
        };
        pause = match timeout(validators.options.timeout, round).await {
            Ok(Some(1..)) => FIRST_PAUSE,
            _ => LONGEST_PAUSE.min(2 * pause),
        };
    }
}

/// The newest blocks come first, since a mirror that has begun late refuses the older ones.
fn requests(open: &Open, signer: &Attester) -> Vec<ReadRequest> {
    let blocks = Vec::from_iter(open.unheard(signer.id));
    let request = |run: &[&Block]| ReadRequest {
        from: run[0].first_slot.0,
        limit: run[run.len() - 1].number.0 - run[0].number.0 + 1,
        attestations: true,
        ..ReadRequest::default()
    };
    let runs = blocks.chunk_by(|one, next| next.number.0 - one.number.0 <= NEAR_BLOCKS);
    runs.rev().map(request).collect()
}

/// How many attestations the signer has sent, or `None` if it has failed.
async fn ask(
    validators: &Validators,
    members: &Members,
    signer: &Attester,
    request: ReadRequest,
) -> Option<usize> {
    let (limit, mut count) = (request.limit as usize, 0);
    let mut stub = validators.open(signer.id).0.max_decoding_message_size(MAX_SMALL_RESPONSE_BYTES);
    let mut pages = stub.read(request).await.ok()?.into_inner();
    // Only the first page may be empty.
    for _ in 0..=limit {
        let Some(page) = pages.message().await.ok()? else { break };
        count += page.attestations.len();
        let words = page.attestations.into_iter().map(Attestation::try_from);
        let words = words.collect::<Result<Vec<_>, _>>().ok()?;
        if count > limit || !validators.reviews.hear(members, signer, &words) {
            return None;
        }
    }
    Some(count)
}
