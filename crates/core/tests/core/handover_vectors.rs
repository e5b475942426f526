//! Makes `docs/vectors/handovers.json`: what a verifier must make of each epoch's acks (rule H9).
//! Run with `UPDATE_VECTORS=1` to write it anew.

use std::sync::Arc;

use base64::Engine;
use serde_json::json;
use tidelog_core::*;

use crate::epochs::{fresh_keys, fresh_secrets, mirror, node, sign};
use crate::signed_log::{SignedLog, payer};

fn table(epoch: u64, handover: &Handover) -> String {
    let proof = base64::engine::general_purpose::STANDARD.encode(codec::encode(handover));
    format!("\n[[handover]]\nepoch = {epoch}\nproof = \"{proof}\"\n")
}

fn signed(mut receipt: Receipt, acks: impl Fn(Statement) -> Vec<Ack>) -> Receipt {
    match &mut receipt.proof {
        Proof::Pages { order, .. } | Proof::Whole { order, .. } => {
            order.acks = acks(order.block.statement())
        }
        Proof::Compact { log, .. } => log.acks = acks(log.checkpoint.statement()),
    }
    receipt
}

#[test]
fn each_epoch_may_sign_any_earlier_block_and_none_beyond_its_last() {
    let log = SignedLog::of_every_kind();
    let (addresses, operators) = (0..4).map(node).map(|it| (it.addresses, it.operator)).unzip();
    let founders = Cluster::new(log.committee.clone(), addresses, operators);
    let mut terms = founders.charter().draft_next();
    terms.seats[3] = Seat { node: node(7), keys: fresh_keys(7), coin_share: 3 };
    (terms.mirrors, terms.last_node) = (Mirrors::new(vec![mirror(4)], 1).unwrap(), NodeId(7));
    terms.payers =
        Payers::new(terms.payers.iter().cloned().chain([payer(Account(9), "newco")])).unwrap();
    let second = Arc::new(Charter::new(terms).unwrap());
    let charters =
        [founders.charter(), second.clone(), Charter::new(second.draft_next()).unwrap().into()];
    let later = [&log.secrets[..3], &[fresh_secrets(7, log.secrets[3].coin)]].concat();
    let secrets = [&log.secrets, &later, &later];

    // Epoch 0 ends with slot 3, and epoch 1 with the log.
    let hand_over = |from: usize, by: &[SecretKeys], next: &Charter| {
        let FullBlock { block, accounts, .. } = log.blocks[2 + from].clone();
        let statement = Statement::Handover { block: block.hash(), charter: next.hash() };
        let (charter, signatures) = (next.bytes().clone(), sign(&charters[from], by, statement));
        Handover { proof: HandoverProof { block, charter, signatures }, accounts }
    };
    let handovers = [0, 1].map(|from| hand_over(from, &secrets[from][1..], &charters[from + 1]));
    let parse =
        |tables: &str| Cluster::parse("cluster.toml".as_ref(), &(founders.to_toml() + tables));
    let tables = table(1, &handovers[0]) + &table(2, &handovers[1]);
    let cluster = parse(&tables).unwrap();
    assert_eq!(cluster.handover_tables(0), tables);

    let mut approved = handovers[0].clone();
    approved.proof.signatures =
        sign(&charters[0], secrets[0], Statement::Approve { charter: second.hash() });
    let refused = [
        ("f + 1 signatures", table(1, &hand_over(0, &secrets[0][2..], &second))),
        ("approvals for signatures", table(1, &approved)),
        ("an epoch is left out", table(2, &handovers[1])),
        ("the charter of another epoch", table(1, &hand_over(0, secrets[0], &charters[2]))),
        (
            "another table",
            table(1, &Handover { accounts: Accounts::default(), ..handovers[0].clone() }),
        ),
    ];
    let refused = refused.map(|(name, tables)| {
        parse(&tables).expect_err(name);
        json!({"name": name, "tables": tables})
    });

    let mut receipts = Vec::new();
    let mut case = |name: &str, receipt: Receipt, verdict: Result<(), ProofError>| {
        assert_eq!(cluster.verify(&receipt), verdict, "{name}");
        receipts.push(json!({"name": name, "receipt": receipt, "holds": verdict.is_ok()}));
    };
    let by = |epoch: usize, statement| sign(&charters[epoch], &secrets[epoch][2..], statement);
    let ([early, ..], [late, compact, whole]) = (log.receipts(0, 2), log.receipts(4, 0));
    for epoch in 0..3 {
        let beyond = if epoch == 0 { Err(ProofError::BeyondEpoch(0)) } else { Ok(()) };
        for (receipt, verdict) in [
            (&early, Ok(())),
            (&late, beyond.clone()),
            (&compact, beyond.clone()),
            (&whole, beyond),
        ] {
            let kind = json!(receipt.proof).as_object().unwrap().keys().next().unwrap().clone();
            let name = format!("{kind}, slot {}, by epoch {epoch}", receipt.slot);
            case(&name, signed(receipt.clone(), |it| by(epoch, it)), verdict);
        }
    }
    let mixed = signed(early.clone(), |it| vec![by(1, it)[0], by(0, it)[1]]);
    case("acks of two epochs", mixed, Err(ProofError::OtherEpoch { named: 0, known: 1 }));
    let named = |epoch| {
        signed(early.clone(), |it| by(1, it).iter().map(|ack| Ack { epoch, ..*ack }).collect())
    };
    case("acks that name another epoch", named(2), Err(ProofError::FalseAck(ValidatorId(2))));
    case(
        "an epoch that has not begun",
        named(3),
        Err(ProofError::OtherEpoch { named: 3, known: 2 }),
    );

    let vectors = json!({
        "founding_file": founders.to_toml(), "tables": tables, "refused_tables": refused, "receipts": receipts,
    });
    crate::golden::assert_published("vectors/handovers.json", &vectors);
}
