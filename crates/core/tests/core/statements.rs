//! True, forged and shortened statements (rule X20). They make `docs/vectors/statements.json`, which
//! `UPDATE_VECTORS=1` writes anew.

use std::ops::Range;

use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use serde_json::{Value, json};
use tidelog_core::StatementError::*;
use tidelog_core::{
    Ack, Batch, Body, ChainProof, Charter, Cluster, Digest, FullBlock, HandoverProof, MirrorList,
    Mirrors, NodeId, ProofError, Protocol, Rules, Seat, SecretKeys, Slot, SlotKind, SlotProof,
    SlotTime, Statement, StatementError, StatementLine, Terms, Timestamp, TopicIndex, TopicPage,
    ValidatorId, codec, deal,
};

use crate::epochs::{node, sign};
use crate::signed_log::{ACME, SignedLog, payment};
use crate::timed_log::{at, keys_in, tick};

#[test]
fn every_range_of_slots_proves_a_period_only_if_it_has_a_slot_on_either_side() {
    let log = SignedLog::timed();
    let (cluster, report) = (log.cluster(), log.report());
    let periods: [(_, Range<usize>, &[&str]); 4] = [
        (0..1, 0..7, &["untimed", "at-0"]),
        (1..2, 5..11, &["at-1"]),
        (1..4, 5..15, &["at-1", "at-2"]),
        (3..5, 13..15, &[]),
    ];
    for slots in (0..18).flat_map(|first| (first + 1..=18).map(move |end| first..end)) {
        for page in [log.checkpointed(slots.clone()), report.attested(slots.clone(), &[4, 6])] {
            for (minutes, needed, keys) in &periods {
                let found = keys_in(&cluster, &[log.heading(minutes.clone()), page.clone()]);
                // Slot 1 has no time, and does not begin the log either.
                let covers =
                    slots.start != 1 && slots.start <= needed.start && slots.end >= needed.end;
                assert_eq!(found.is_ok(), covers, "{minutes:?} by {slots:?}");
                assert!(found.is_err() || found.unwrap() == *keys);
            }
        }
    }
}

#[test]
fn a_payment_from_before_the_first_time_has_none() {
    let log = SignedLog::timed();
    let StatementLine::Statement(heading) = log.heading(0..1) else { unreachable!() };
    let mut checker = tidelog_core::StatementChecker::new(log.cluster(), None, heading).unwrap();
    let payments = checker.take(log.checkpointed(0..7)).unwrap();
    assert_eq!(Vec::from_iter(payments.iter().map(|it| it.time)), [None, Some(at(0).into())]);
}

/// Each line and cluster file is published once, and the cases name them by number.
#[derive(Default, serde::Serialize)]
pub struct Vectors {
    cluster_files: Vec<String>,
    lines: Vec<String>,
    cases: Vec<Value>,
}

fn number(known: &mut Vec<String>, text: String) -> usize {
    known.iter().position(|it| *it == text).unwrap_or_else(|| {
        known.push(text);
        known.len() - 1
    })
}

/// The text of `line`, as the release that founded `cluster` wrote it.
fn text(cluster: &Cluster, line: &StatementLine) -> String {
    let protocol = cluster.committee.membership().rules.protocol;
    let (StatementLine::Statement(heading), false) = (line, protocol.has_timestamps()) else {
        return json!(line).to_string();
    };
    let [since, until] = [heading.since, heading.until].map(|it| it.millis() / 60_000);
    let Value::Object(fields) = json!(heading) else { unreachable!() };
    let (cluster, topic) = (&fields["cluster"], &fields["topic"]);
    let old = json!({"cluster": cluster, "topic": topic, "since": since, "until": until});
    let old = json!({"statement": old}).to_string();
    assert_eq!(serde_json::from_str::<StatementLine>(&old).unwrap(), *line);
    old
}

type Verdict<'a> = Result<&'a [&'a str], StatementError>;

impl Vectors {
    pub fn case(
        &mut self,
        cluster: &Cluster,
        name: &str,
        lines: &[&StatementLine],
        verdict: Verdict,
    ) {
        let found = keys_in(cluster, &Vec::from_iter(lines.iter().copied().cloned()));
        assert_eq!(found.clone().map(|it| it.join(" ")), verdict.map(|it| it.join(" ")), "{name}");
        let lines =
            Vec::from_iter(lines.iter().map(|it| number(&mut self.lines, text(cluster, it))));
        let file = number(&mut self.cluster_files, cluster.to_toml());
        self.cases
            .push(json!({"name": name, "cluster_file": file, "lines": lines, "keys": found.ok()}));
    }
}

pub fn edited(line: &StatementLine, edit: impl FnOnce(&mut TopicPage)) -> StatementLine {
    let StatementLine::Checkpointed { first, mut page } = line.clone() else { unreachable!() };
    edit(&mut page);
    StatementLine::Checkpointed { first, page }
}

const BOTH: Verdict = Ok(&["at-1", "at-2"]);

fn with_checkpoints(vectors: &mut Vectors) {
    let log = SignedLog::timed();
    let cluster = log.cluster();
    let mut case = |name, lines: &[&_], verdict| vectors.case(&cluster, name, lines, verdict);
    let (head, [one, two, three]) =
        (log.heading(1..4), [5..9, 9..12, 12..15].map(|it| log.checkpointed(it)));
    case("three pages", &[&head, &one, &two, &three], BOTH);
    case("pages that overlap", &[&head, &one, &two, &one, &two, &three], BOTH);
    case("minutes that no block has", &[&log.heading(3..5), &three], Ok(&[]));
    let start = log.checkpointed(0..7);
    case("a cluster's first minute", &[&log.heading(0..1), &start], Ok(&["untimed", "at-0"]));
    case("the minute after that", &[&log.heading(1..2), &start, &one, &two], Ok(&["at-1"]));
    case(
        "the first minute without its first slots",
        &[&log.heading(0..1), &log.checkpointed(1..7)],
        Err(LateStart(Slot(1))),
    );
    case("no heading", &[&one, &two, &three], Err(Misplaced));
    case("a second heading", &[&head, &one, &head, &two, &three], Err(Misplaced));
    case("no page", &[&head], Err(EarlyEnd));
    case("no first page", &[&head, &two, &three], Err(LateStart(Slot(9))));
    case("no second page", &[&head, &one, &three], Err(Gap(Slot(9))));
    case("no last page", &[&head, &one, &two], Err(EarlyEnd));
    case("a page after the last", &[&head, &one, &two, &three, &three], Err(Misplaced));
    case("an earlier start", &[&log.heading(0..4), &one, &two, &three], Err(LateStart(Slot(5))));
    case("a later end", &[&log.heading(1..6), &one, &two, &three], Err(EarlyEnd));
    case("an empty period", &[&log.heading(1..1), &one], Err(EmptyPeriod));

    let mut forged = |name, edit: fn(&mut TopicPage), error| {
        case(name, &[&head, &one, &edited(&two, edit), &three], Err(Proof(error)))
    };
    let false_path = || ProofError::Path("slots");
    forged(
        "a payment left out",
        |it| it.slots[0].contents.as_mut().unwrap().topic = Default::default(),
        false_path(),
    );
    forged("a batch called invalid", |it| it.slots[0].contents = None, false_path());
    forged("a batch called stale", |it| it.slots[0].kind = SlotKind::Stale, false_path());
    forged("a payment dated back", |it| it.slots[0].time = SlotTime::Minute(at(0)), false_path());
    forged("a payment without its time", |it| it.slots[0].time = SlotTime::Unknown, false_path());
    forged(
        "an end that is dated ahead",
        |it| it.slots[2].time = SlotTime::Minute(at(4)),
        false_path(),
    );
    forged("one ack", |it| it.acks.truncate(1), ProofError::TooFewAcks { held: 1, needed: 2 });
}

/// The payer of slot 18 has signed a root that hides its payment to Bob.
fn log_with_a_false_root() -> SignedLog {
    let mut log = SignedLog::timed();
    let [real, shown] =
        ["bob", "carol"].map(|topic| Batch::of([payment("hidden", topic)]).unwrap());
    let mut signed = log.sign_next(ACME, &real);
    signed.header.part.topics =
        TopicIndex::of(&shown, SlotKind::Counted(ACME), SlotTime::Unknown).root();
    signed.header = log.signer(ACME, 0).sign_header(&log.counting(), signed.header);
    log.order([SignedLog::carried(&signed)]);
    log.order([0, 1, 2].map(|lane| tick(lane, at(6))));
    log
}

fn faulty(log: &SignedLog, slot: u64, acks: Vec<Ack>) -> StatementLine {
    let chain = Some(ChainProof { acks, ..log.chain_proof() });
    let header = log.order_proof(Slot(slot)).header;
    let body = Body::Batch(log.batches[slot as usize].bytes().clone());
    StatementLine::Faulty { slot: Slot(slot), proof: Box::new(SlotProof { chain, header, body }) }
}

fn with_mirrors(vectors: &mut Vectors) {
    let log = log_with_a_false_root();
    let (mut cluster, report, head) = (log.cluster(), log.report(), log.heading(1..4));
    let mut case = |name, lines: &[&_], verdict| vectors.case(&cluster, name, lines, verdict);
    let (one, mut two) = (report.attested(5..8, &[4, 5]), report.attested(8..15, &[5, 6]));
    if let StatementLine::Attested { page, .. } = &mut two {
        (page.blocks, page.acks) = Default::default();
    }
    case("two attested pages", &[&head, &one, &two], BOTH);
    case("attestations and a checkpoint", &[&head, &one, &log.checkpointed(7..15)], BOTH);
    case(
        "an attested page without blocks",
        &[&head, &log.checkpointed(5..8), &two],
        Err(Proof(ProofError::Elsewhere)),
    );
    let quiet = log.heading(3..5);
    for (name, signers) in
        [("one mirror", &[4][..]), ("one mirror twice", &[4, 4]), ("a stranger", &[4, 9])]
    {
        case(name, &[&quiet, &report.attested(13..15, signers)], Err(Unattested(Slot(13))));
    }
    let whole = |slot| faulty(&log, slot, log.chain_proof().acks);
    let hiding = report.clone().lying(9, None).attested(5..15, &[4, 5, 6]);
    case("all mirrors hide a payment", &[&head, &hiding], Err(Disputed(Slot(9))));
    case("they blame its honest payer", &[&head, &whole(9), &hiding], Err(NotFaulty(Slot(9))));
    let (late, cheated) = (log.heading(5..6), report.attested(13..20, &[4, 5]));
    case("a payer has signed a false root", &[&late, &cheated], Err(Disputed(Slot(18))));
    case("its batch proves that", &[&late, &whole(18), &cheated], Ok(&["at-5", "hidden"]));
    let signed = |minute, signers| {
        let (mut list, minute) = (log.cluster().mirrors.list(), at(minute));
        list.minute = Some(minute);
        list.acks = log.acks(Statement::Mirrors { list: list.digest(), minute });
        list.acks.truncate(signers);
        StatementLine::Mirrors(list)
    };
    cluster.mirrors = Mirrors::default();
    vectors.case(&cluster, "a cluster without mirrors", &[&head, &one, &two], Err(NoSigners));
    let mut case =
        |name, list, verdict| vectors.case(&cluster, name, &[&head, &list, &one, &two], verdict);
    case("mirrors that the founders have signed", signed(4, 2), BOTH);
    case("mirrors that may have been removed since", signed(3, 2), Err(EarlyMirrors));
    let too_few = ProofError::TooFewAcks { held: 1, needed: 2 };
    case("mirrors that one founder has signed", signed(4, 1), Err(Proof(too_few.clone())));

    // Each of `signed` is a founder, and how many milliseconds after the period it signs.
    let timed = |signed: &[(usize, i64)], edit: fn(&mut MirrorList)| {
        let (mut list, until) = (log.cluster().mirrors.list(), Timestamp::from(at(4)).millis());
        for (founder, delay) in signed {
            let time = until.saturating_add_signed(*delay).try_into().unwrap();
            list.add(time, log.acks(list.statement_at(time))[*founder]);
        }
        edit(&mut list);
        StatementLine::Mirrors(list)
    };
    let (both, false_ack) = ([(0, 0), (1, 7)], || Err(Proof(ProofError::FalseAck(ValidatorId(0)))));
    case("founders that sign different times", timed(&both, |_| ()), BOTH);
    case("a founder that signs too early", timed(&[(0, 0), (1, -1)], |_| ()), Err(EarlyMirrors));
    case("one founder that signs a time", timed(&both[..1], |_| ()), Err(Proof(too_few)));
    case("one founder that signs two times", timed(&[(0, 0), (0, 7)], |_| ()), false_ack());
    let swapped = timed(&both, |it| it.times_ms.as_mut().unwrap().reverse());
    case("times that other founders have signed", swapped, false_ack());
    case("another `agree` than they have signed", timed(&both, |it| it.agree = 1), false_ack());
    let short = timed(&both, |it| it.times_ms.as_mut().unwrap().truncate(1));
    case("an ack without a time", short, Err(EarlyMirrors));
    case("times beside a minute", timed(&both, |it| it.minute = Some(at(4))), Err(EarlyMirrors));
}

/// No founder signs a list of mirrors after the first handover, which here ends the log of `log`.
fn mirrors_across_the_first_handover(vectors: &mut Vectors) {
    let log = SignedLog::timed();
    let (listing, head, mut bare) = (log.cluster(), log.heading(1..4), log.cluster());
    bare.mirrors = Mirrors::default();
    let chartering = |ids: &[u16], agree| {
        let kept = listing.mirrors.iter().filter(|it| ids.contains(&it.node.id.0));
        let mirrors = Mirrors::new(kept.cloned().collect(), agree).unwrap();
        let last_node = NodeId(*ids.last().unwrap());
        let terms = Terms { mirrors, last_node, ..bare.charter().draft_next() };
        hand_over(&mut bare.clone(), &log.secrets[1..], log.head(), terms)
    };
    let (same, fewer, stricter) =
        (chartering(&[4, 5, 6], 2), chartering(&[5, 6], 2), chartering(&[4, 5, 6], 3));
    let by = |signers: &[u8]| log.report().attested(5..15, signers);
    let (both, too_few) = (by(&[4, 5]), || Err(NoSigners));
    let mut case = |name, lines: &[&_], verdict| {
        vectors.case(&bare, name, &[&[&head], lines].concat(), verdict)
    };
    case("mirrors of the first charter", &[&same, &both], BOTH);
    case("one mirror of the first charter", &[&same, &by(&[4])], too_few());
    case("a mirror that the first charter lacks", &[&fewer, &both], too_few());
    case("fewer mirrors than the first charter needs", &[&stricter, &both], too_few());
    case("a first charter without `agree`", &[&chartering(&[4, 5], 0), &both], Err(NoSigners));

    let lax = chartering(&[4, 5, 6], 1);
    let signed = |minute, agree| {
        let (mut list, time) = (listing.mirrors.list(), Timestamp::from(at(minute)));
        list.agree = agree;
        log.acks(list.statement_at(time)).into_iter().for_each(|ack| list.add(time, ack));
        StatementLine::Mirrors(list)
    };
    let (one, unattested) = (by(&[4]), || Err(Unattested(Slot(5))));
    case(
        "a list that needs more than the first charter",
        &[&lax, &signed(4, 2), &one],
        unattested(),
    );
    vectors.case(&listing, "mirrors that only the file has", &[&head, &fewer, &both], BOTH);
    let name = "a file that needs more than the first charter";
    vectors.case(&listing, name, &[&head, &lax, &one], unattested());
    for (cluster, file) in [(&bare, "a file without mirrors"), (&listing, "the file's mirrors")] {
        let mut early = |name, lines: [&_; 3]| {
            let (name, lines) = (format!("{name}, and {file}"), [&[&head][..], &lines].concat());
            vectors.case(cluster, &name, &lines, Err(EarlyMirrors))
        };
        early("an early list with a lower `agree`", [&same, &signed(0, 1), &one]);
        early("such a list from within the period", [&same, &signed(3, 1), &one]);
        early("an early list with a mirror that has left", [&fewer, &signed(0, 2), &both]);
    }
}

/// Has the holders of `secrets` end the newest epoch of `cluster` with the block `last`.
pub fn hand_over(
    cluster: &mut Cluster,
    secrets: &[SecretKeys],
    last: &FullBlock,
    terms: Terms,
) -> StatementLine {
    let (FullBlock { block, accounts, .. }, next) = (last.clone(), Charter::new(terms).unwrap());
    let statement = Statement::Handover { block: block.hash(), charter: next.hash() };
    let signatures = sign(&cluster.charter(), secrets, statement);
    let handover = tidelog_core::Handover {
        proof: HandoverProof { block, charter: next.bytes().clone(), signatures },
        accounts,
    };
    let line = StatementLine::Handover(codec::encode(&handover));
    cluster.follow(handover.into()).unwrap();
    line
}

/// Four seats order the log, and then become five and seven. Seven need three acks, and code batches differently.
fn after_growing(vectors: &mut Vectors) {
    let log = log_with_a_false_root();
    let (founders, mut grown, mut secrets) = (log.cluster(), log.cluster(), log.secrets.clone());
    let [to_five, to_seven] = [5, 7].map(|n| {
        let (dealt, mut next) =
            deal(n, Rules::for_size(n), &mut ChaCha20Rng::seed_from_u64(n as u64)).unwrap();
        for (new, old) in next.iter_mut().zip(&secrets) {
            (new.signing, new.voting) = (old.signing, old.voting);
        }
        let mut terms = grown.charter().draft_next();
        terms.coin_key = dealt.membership().coin_key.clone();
        for (coin_share, keys) in (0..).zip(&next).skip(secrets.len()) {
            terms.last_node.0 += 1;
            terms.seats.push(Seat {
                node: node(terms.last_node.0),
                keys: keys.member(),
                coin_share,
            });
        }
        hand_over(&mut grown, &std::mem::replace(&mut secrets, next)[1..], log.head(), terms)
    });
    let acks = |count: usize, statement| sign(&grown.charter(), &secrets[7 - count..], statement);
    let mut case = |name, minutes, pages: &[&StatementLine], verdict| {
        let head = log.heading(minutes);
        vectors.case(&founders, name, &[&[&head, &to_five, &to_seven], pages].concat(), verdict)
    };
    let (by_four, rest) = (log.checkpointed(5..10), log.checkpointed(10..15));
    let [by_seven, too_few] =
        [3, 2].map(|count| edited(&rest, |it| it.acks = acks(count, it.checkpoint.statement())));
    case("pages from four seats and from seven", 1..4, &[&by_four, &by_seven], BOTH);
    let refusal = Err(Proof(ProofError::TooFewAcks { held: 2, needed: 3 }));
    case("two acks from seven seats", 1..4, &[&by_four, &too_few], refusal);
    let batch = faulty(&log, 18, acks(3, log.head().block.statement()));
    let pages = [&batch, &log.report().attested(13..20, &[4, 5])];
    case("seven seats prove a batch of four faulty", 5..6, &pages, Ok(&["at-5", "hidden"]));
}

fn across_handovers(vectors: &mut Vectors) {
    let log = SignedLog::timed();
    let (founders, mut updated) = (log.cluster(), log.cluster());
    // The epoch ends with slot 13, in minute 2.
    let line =
        hand_over(&mut updated, &log.secrets[1..], &log.blocks[8], founders.charter().draft_next());
    let next = updated.charter();

    let (head, old) = (log.heading(1..4), log.checkpointed(5..15));
    let new =
        edited(&old, |it| it.acks = sign(&next, &log.secrets[..2], it.checkpoint.statement()));
    vectors.case(&founders, "a later epoch with its proof", &[&head, &line, &new], BOTH);
    vectors.case(&updated, "a proof that is known already", &[&head, &line, &new], BOTH);
    let unknown = Proof(ProofError::OtherEpoch { named: 1, known: 0 });
    vectors.case(&founders, "a later epoch without its proof", &[&head, &new], Err(unknown));
    let beyond = || Err(Proof(ProofError::BeyondEpoch(0)));
    vectors.case(&updated, "retired keys on later slots", &[&head, &old], beyond());

    let mut invented = SignedLog::empty(Protocol::TIMED);
    for minute in [0, 9] {
        invented.order([0, 1, 2].map(|lane| tick(lane, at(minute))));
    }
    for (name, page) in [
        ("retired keys on a later time", invented.checkpointed(2..4)),
        ("the same with mirrors", invented.report().attested(2..4, &[4, 5])),
    ] {
        vectors.case(&updated, name, &[&head, &page], beyond());
    }

    let mut earlier = SignedLog::empty(Protocol::SIGNED);
    earlier.order([earlier.takeover(ACME, 0, 1)]);
    let lines = [&earlier.heading(0..1), &earlier.checkpointed(0..1)];
    vectors.case(
        &earlier.cluster(),
        "the start of a log that had no time",
        &lines,
        Err(LateStart(Slot(0))),
    );
    let other: Digest = earlier.committee.id();
    vectors.case(&founders, "another cluster", &lines, Err(OtherCluster(other)));
}

#[test]
fn forged_and_shortened_statements_are_refused_as_published() {
    let mut vectors = Vectors::default();
    with_checkpoints(&mut vectors);
    with_mirrors(&mut vectors);
    across_handovers(&mut vectors);
    after_growing(&mut vectors);
    mirrors_across_the_first_handover(&mut vectors);
    let (log, mut vectors) = (SignedLog::timed(), json!(vectors));
    let block =
        |it: &FullBlock| json!({"block": it.block, "hash": it.block.hash(), "clocks": it.clocks});
    vectors["blocks"] = log.blocks[2..5].iter().map(block).collect();
    vectors["tick"] =
        json!({"header": tick(0, at(0)).0, "minute": at(0), "time": "2027-01-08T21:00:00Z"});
    vectors["receipts"] = json!(log.receipts(9, 0));
    crate::golden::assert_published("vectors/statements.json", &vectors);
}
