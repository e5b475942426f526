//! A reader learns each payment once, with its payer and its key, and no validator can change that (rule X14).

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidelog_api::submit_response::Outcome;
use tidelog_api::{self as api, Numbers, Placement, SavedCompact, SavedPages};
use tidelog_client::{Client, Entry, Error, Options, Select};
use tidelog_core::{Account, Pages, Position, Proof, Receipt, Slot, SlotKind, Verifier};

use crate::assert_false;
use crate::signed_log::{CUT_OVER, LOG, PAID, PLAIN, REPLAYED, TOPIC, committee, envelope};
use crate::validator::Script;

const ACME: &str = "3.0 acme invoice-1 1000";
const RIVAL: &str = "7.0 rival invoice-1 1000";

type Change = fn(&mut api::Page);

/// A client with a file that lists `accounts`. Its home follows `script`, and the others are honest.
fn client_of(script: Script, accounts: u16, failover: bool) -> Client {
    let mut addresses = vec![serving(|_| ()).serve(); 4];
    addresses[0] = script.serve();
    let options = Options { failover, timeout: Duration::from_secs(600), ..Options::default() };
    Client::new(committee(accounts), addresses, options).unwrap()
}

fn serving(change: Change) -> Script {
    Script::Read(Box::new(move |request| {
        let mut page = LOG.page(&request);
        change(&mut page);
        vec![Ok(page)]
    }))
}

fn honest() -> Client {
    client_of(serving(|_| ()), 2, false)
}

fn select(from: u64, topic: Option<&'static str>, unsigned: bool) -> Select {
    Select { from: Slot(from), topic: topic.map(Bytes::from), unsigned, ..Select::default() }
}

async fn read(client: &Client, select: Select) -> Result<Vec<String>, Error> {
    let line = |entry: &Entry| {
        let (payer, key) = (entry.payer().unwrap_or("-"), entry.key().unwrap_or(b"-"));
        format!("{} {payer} {} {}", entry.position, key.escape_ascii(), entry.data().escape_ascii())
    };
    let (mut reader, mut lines) = (client.entries(select), Vec::new());
    while let Some(page) = reader.next().await {
        lines.extend(page?.entries.iter().map(line));
    }
    Ok(lines)
}

#[tokio::test]
async fn only_envelopes_in_batches_that_count_are_payments_and_each_names_its_payer() {
    let all = read(&honest(), select(CUT_OVER, None, false)).await.unwrap();
    assert_eq!(all, [ACME, "3.2 acme invoice-3 3", RIVAL]);
    assert_eq!(read(&honest(), select(CUT_OVER, Some(TOPIC), false)).await.unwrap(), [ACME, RIVAL]);
}

#[tokio::test]
async fn a_reader_of_signed_payments_remembers_nothing_and_asks_for_no_earlier_slot() {
    let asked = Arc::new(Mutex::new(Vec::new()));
    let noted = asked.clone();
    let script = Script::Read(Box::new(move |request| {
        noted.lock().push(request.from);
        vec![Ok(LOG.page(&request))]
    }));
    let mut reader = client_of(script, 2, false).entries(select(PAID as u64, None, true));
    assert_eq!(reader.next().await.unwrap().unwrap().entries.len(), 4);
    assert_eq!((reader.remembered(), &asked.lock()[..]), (0, &[PAID as u64][..]));
}

#[tokio::test]
async fn an_unsigned_read_adds_plain_transactions_and_each_payment_from_before_the_cut_over_once() {
    let early = "1.0 - early old";
    for from in [0, 1] {
        let all = read(&honest(), select(from, None, true)).await.unwrap();
        let other = "3.2 acme invoice-3 3";
        assert_eq!(all, [early, "1.1 - - plain", ACME, other, "5.2 - - note", RIVAL]);
        let of_topic = read(&honest(), select(from, Some(TOPIC), true)).await.unwrap();
        assert_eq!(of_topic, [early, ACME, RIVAL]);
    }
}

#[tokio::test]
async fn a_signed_read_that_begins_before_the_cut_over_is_refused() {
    for topic in [None, Some(TOPIC), Some("nobody's")] {
        for from in 0..CUT_OVER {
            let refused = read(&honest(), select(from, topic, false)).await;
            assert!(matches!(refused, Err(Error::BeforeSigning)), "{refused:?}");
        }
    }
}

#[tokio::test]
async fn a_payment_of_an_account_that_the_file_does_not_list_ends_the_read() {
    for topic in [None, Some(TOPIC)] {
        let outdated = client_of(serving(|_| ()), 1, false);
        let error = read(&outdated, select(CUT_OVER, topic, false)).await.unwrap_err();
        assert!(matches!(error, Error::UnknownPayer(Account(1))), "{error}");
    }
}

/// The proof of `slot` in a page that begins at the start of signing.
fn proof(page: &mut api::Page, slot: usize) -> &mut api::SlotProof {
    page.slots[slot - CUT_OVER as usize].proof.as_mut().unwrap()
}

/// The link of the block that holds acme's batches.
fn link(page: &mut api::Page) -> &mut api::ChainLink {
    &mut proof(page, CUT_OVER as usize).chain.as_mut().unwrap().links[1]
}

fn listing(page: &mut api::Page, slot: usize) -> &mut api::TopicSlot {
    &mut page.topic.as_mut().unwrap().slots[slot - CUT_OVER as usize]
}

/// Alone the liar fails the read, and beside honest validators it changes nothing.
async fn assert_harmless(topic: Option<&'static str>, lie: &str, change: Change) {
    let select = || select(CUT_OVER, topic, true);
    let alone = read(&client_of(serving(change), 2, false), select()).await;
    assert!(matches!(alone, Err(Error::FalseAnswer { .. })), "{lie}: {alone:?}");
    let beside_others = read(&client_of(serving(change), 2, true), select()).await.unwrap();
    assert_eq!(beside_others, read(&honest(), select()).await.unwrap(), "{lie}");
}

#[tokio::test]
async fn in_the_whole_log_a_validator_cannot_forge_repeat_hide_or_void_a_payment_or_change_its_payer()
 {
    fn mark(page: &mut api::Page, slot: usize) {
        let index = slot as u32 - CUT_OVER as u32;
        let mark = api::Mark { index, ..link(page).marks[1].clone() };
        link(page).marks.push(mark);
    }
    let lies: [(&str, Change); 8] = [
        ("a plain batch counts", |page| mark(page, PLAIN)),
        ("a replay counts", |page| mark(page, REPLAYED)),
        ("the batch is stale", |page| drop(link(page).marks.pop())),
        ("the slot is left out", |page| drop(page.slots.remove(PAID - CUT_OVER as usize))),
        ("the start of signing is later", |page| {
            link(page).block.as_mut().unwrap().accounts_root = None
        }),
        ("the mark is another's", |page| link(page).marks[1].account = 1),
        ("the header is another's", |page| {
            let part = &mut proof(page, PAID).header.as_mut().unwrap().part;
            let Some(api::header::Part::Payer(payer)) = part else { unreachable!() };
            payer.account = 1;
        }),
        ("the batch is another", |page| proof(page, PAID).body = proof(page, 7).body.clone()),
    ];
    for (lie, change) in lies {
        assert_harmless(None, lie, change).await;
    }
}

#[tokio::test]
async fn in_a_topic_a_validator_cannot_forge_repeat_hide_or_void_a_payment_or_change_its_payer() {
    fn payments(page: &mut api::Page) -> &mut Vec<api::Listed> {
        &mut listing(page, PAID).topic.as_mut().unwrap().payments
    }
    let lies: [(&str, Change); 8] = [
        ("other data", |page| payments(page)[0].transaction = envelope("invoice-1", TOPIC, "9")),
        ("a replay counts", |page| *listing(page, REPLAYED) = listing(page, PAID).clone()),
        ("it is listed twice", |page| payments(page).extend_from_within(..)),
        ("it is not listed", |page| payments(page).clear()),
        ("the batch is invalid", |page| listing(page, PAID).topic = None),
        ("the batch is stale", |page| listing(page, PAID).kind = SlotKind::Stale.number()),
        ("the batch is old", |page| listing(page, PAID).kind = SlotKind::Legacy.number()),
        ("another has paid", |page| listing(page, PAID).kind = listing(page, 7).kind),
    ];
    for (lie, change) in lies {
        assert_harmless(Some(TOPIC), lie, change).await;
    }
}

/// Both kinds of true proof that some bytes are at a position.
fn receipts(slot: usize, index: u32) -> [Receipt; 2] {
    let batch = &LOG.batches[slot];
    let transaction = Bytes::copy_from_slice(batch.transactions().nth(index as usize).unwrap());
    let pages = Pages::of(committee(2).thresholds(), batch).prove([index]).unwrap();
    let path = batch.tree().path(index as usize);
    let proofs = [
        Proof::Pages { order: LOG.order(slot), pages },
        Proof::Compact { log: LOG.checkpoint_proof(slot), path },
    ];
    proofs.map(|proof| Receipt {
        slot: Slot(slot as u64),
        index,
        transaction: transaction.clone(),
        proof,
        disclosure: None,
    })
}

/// What the client makes of `receipt`, as the answer to a submission of its transaction.
async fn submitted(Receipt { index, transaction, proof, .. }: Receipt) -> Result<Position, Error> {
    let placed = |path: &[_]| {
        vec![Placement {
            numbers: Some(Numbers { first: 0, count: 1 }),
            index,
            path: api::path(path),
        }]
    };
    let answer = match proof {
        Proof::Pages { order, pages } => {
            let (order, pages) = (Some((&order).into()), Some(pages.into()));
            Outcome::Pages(SavedPages { order, pages, placements: placed(&[]) })
        }
        Proof::Compact { log, path } => {
            Outcome::Compact(SavedCompact { log: Some((&log).into()), placements: placed(&path) })
        }
        Proof::Whole { .. } => unreachable!("no submission is answered with one"),
    };
    let (mut sender, mut saves) = client_of(Script::Submit(1, vec![answer]), 2, false).pipeline();
    sender.send(vec![transaction]).await?;
    loop {
        match tokio::time::timeout(Duration::from_millis(1), saves.next()).await {
            Ok(next) => return Ok(next.expect("the pipeline is open")?.position),
            Err(_) => saves.trouble().map_or(Ok(()), Err)?,
        }
    }
}

#[tokio::test]
async fn the_client_takes_no_proof_for_a_receipt_that_a_verifier_would_refuse() {
    let mut refused = Vec::new();
    for (slot, batch) in LOG.batches.iter().enumerate() {
        for receipt in (0..batch.count()).flat_map(|index| receipts(slot, index)) {
            let (position, holds) = (receipt.position(), receipt.verify(&*committee(2)).is_ok());
            let fetching = client_of(Script::Receipt(Box::new(receipt.clone().into())), 2, false);
            let fetched = fetching.receipt(position).await.map(|it| it.position());
            for outcome in [fetched, submitted(receipt).await] {
                match outcome {
                    Err(Error::Envelope) => {}
                    outcome if holds => assert_eq!(outcome.unwrap(), position),
                    outcome => assert_false(outcome, "does not count there"),
                }
            }
            refused.extend((!holds).then(|| position.to_string()));
        }
    }
    refused.dedup();
    assert_eq!(refused.join(" "), "0.0 0.1 1.3 3.3 4.0 4.1 4.2 4.3 5.0 5.1");
}
