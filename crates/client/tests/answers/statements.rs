//! What a statement and a read of a period hold, and how a statement deals with signers that it has
//! not heard (rules T7 and X20).

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tidelog_client::{Client, Error, Options, Select};
use tidelog_core::{Batch, Envelope, Signers, StatementChecker, StatementLine, Timestamp};

use crate::mirrors::*;
use crate::report::attester;
use crate::signed_log::{SignedLog, TOPIC};

const MILLISECOND: Duration = Duration::from_millis(1);

/// It names its signers, since the scripts have no list of mirrors.
fn payee(log: &Arc<SignedLog>, mirrors: [Conduct; 3]) -> (Client, Arc<AtomicUsize>) {
    let signers = Signers::new([4, 5, 6].map(attester).into(), 2).ok();
    client(log, mirrors, Options { signers, ..Options::default() })
}

/// The keys of a statement's payments, as a verifier finds them.
async fn stated(client: &Client, period: Range<Timestamp>) -> Result<Vec<String>, Error> {
    let mut writer = client.statement(TOPIC.into(), period).await?;
    let Some(StatementLine::Statement(heading)) = writer.next().await? else { unreachable!() };
    let mut checker = StatementChecker::new((*client.cluster()).clone(), None, heading)?;
    let mut keys = Vec::new();
    while let Some(line) = writer.next().await? {
        keys.extend(
            checker
                .take(line)?
                .iter()
                .map(|it| it.envelope.as_ref().unwrap().key_as_text().into_owned()),
        );
    }
    Ok(checker.finish().map(|_| keys)?)
}

/// Acme pays under the keys 1 to 3, each in the slot of that number. It signs as if it paid Carol
/// in the slot `hidden`.
fn three_payments(hidden: Option<u64>) -> Arc<SignedLog> {
    log_of((1..=3).map(|slot| {
        let to = |topic| batch(&slot.to_string(), topic, "1");
        (to(TOPIC), to(if hidden == Some(slot) { "carol" } else { TOPIC }))
    }))
}

#[tokio::test]
async fn the_bounds_of_a_statement_are_exact_and_three_signers_spare_it_all_downloads() {
    let log = three_payments(None);
    let (client, fetched) = payee(&log, [(); 3].map(|()| reporting(&truth(&log))));
    let after = |slot| time_of(slot).plus(MILLISECOND);
    assert_eq!(stated(&client, time_of(1)..time_of(2)).await.unwrap(), ["1"]);
    assert_eq!(stated(&client, time_of(1)..after(2)).await.unwrap(), ["1", "2"]);
    assert_eq!(stated(&client, after(1)..after(2)).await.unwrap(), ["2"]);
    assert!(stated(&client, after(1)..time_of(2)).await.unwrap().is_empty());
    assert_eq!(fetched.load(Relaxed), 0);
}

#[tokio::test]
async fn a_statement_reads_whole_slots_in_place_of_a_signer_that_is_down_or_silent() {
    let log = three_payments(None);
    let honest = || reporting(&truth(&log));
    for missing in [dead(), two_faced(dead(), silent())] {
        let (client, fetched) = payee(&log, [honest(), honest(), missing]);
        assert_eq!(stated(&client, time_of(1)..time_of(3)).await.unwrap(), ["1", "2"]);
        assert_eq!(fetched.load(Relaxed), log.batches.len());
    }
}

#[tokio::test]
async fn a_statement_that_is_dropped_after_any_number_of_polls_loses_nothing() {
    // It waits to compare each page with whole slots, and for the batch whose root is falsely signed.
    let log = three_payments(Some(2));
    let (client, _) = payee(&log, [paged(&truth(&log)), paged(&truth(&log)), dead()]);
    for polls in 0.. {
        let mut writer = client.statement(TOPIC.into(), time_of(1)..time_of(3)).await.unwrap();
        let write = async { while writer.next().await.unwrap().is_some() {} };
        let is_finished = after_polls(polls, write).await.is_some();
        writer.pause();
        while writer.next().await.unwrap().is_some() {}
        assert_eq!(writer.payments(), 2);
        if is_finished {
            break;
        }
    }
}

#[tokio::test]
async fn a_signer_that_attests_falsely_costs_a_statement_one_block() {
    let log = three_payments(None);
    let honest = || reporting(&truth(&log));
    let liar = two_faced(dead(), reporting(&truth(&log).lying(1, None).lying(2, None)));
    let (client, fetched) = payee(&log, [honest(), honest(), liar]);
    assert_eq!(stated(&client, time_of(1)..time_of(3)).await.unwrap(), ["1", "2"]);
    assert_eq!((client.alerts().faulty, fetched.load(Relaxed)), (vec!["mirror-6".into()], 1));
}

#[tokio::test]
async fn two_mirrors_and_a_payer_hide_nothing_from_a_statement_whatever_keeps_the_third_quiet() {
    let log = three_payments(Some(2));
    let hiding = truth(&log).lying(2, Some(batch("2", "carol", "1")));
    for third in [reporting(&truth(&log)), dead(), silent()] {
        let mirrors = [reporting(&hiding), reporting(&hiding), two_faced(dead(), third)];
        let outcome = stated(&payee(&log, mirrors).0, time_of(1)..time_of(3)).await;
        assert!(matches!(outcome, Err(Error::Unattested(_) | Error::Misled(_))), "{outcome:?}");
    }
}

#[tokio::test]
async fn reads_and_statements_have_only_the_payments_that_have_kept_their_deadlines() {
    let due = |key: &str, not_after| {
        let envelope = Envelope::payment_by(not_after, key.as_bytes(), [TOPIC], b"1");
        envelope.unwrap().bytes().clone()
    };
    let of_slot = |slot| {
        let (now, before) = (time_of(slot), time_of(slot).minus(MILLISECOND));
        let deadlines = [("late", Some(before)), ("punctual", Some(now)), ("open", None)];
        let batch = Batch::of(deadlines.map(|(key, it)| due(&format!("{key}-{slot}"), it)));
        (batch.clone().unwrap(), batch.unwrap())
    };
    let log = partly_checked_log([1, 2, 3].map(of_slot), |slot| slot != 2);
    let paid = ["punctual-1", "open-1", "open-2"];
    let honest = || reporting(&truth(&log));
    for third in [honest(), dead()] {
        let (client, _) = payee(&log, [honest(), honest(), third]);
        assert_eq!(stated(&client, time_of(1)..time_of(3)).await.unwrap(), paid);
    }
    let (client, _) = payee(&log, [(); 3].map(|()| honest()));
    for topic in [Some(TOPIC.into()), None] {
        let mut reader =
            client.entries(Select { topic, until: Some(time_of(3)), ..Select::default() });
        let entries = reader.next().await.unwrap().unwrap().entries;
        let keys = entries.iter().map(|it| it.key().unwrap());
        assert_eq!(Vec::from_iter(keys), paid.map(str::as_bytes));
        let deadlines = entries.iter().map(|it| it.not_after());
        assert_eq!(Vec::from_iter(deadlines), [Some(time_of(1)), None, None]);
        assert!(entries.iter().all(|it| it.account() == Some(ACME)));
    }
}
