//! A bent charter is refused, or else has those very bytes, and its settings have one extension.
//! A bent approval or handover proof is refused,
//! or else proves what the true one does, and leads to the same first block.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/core/tests/core/epochs.rs"]
mod epochs;

use std::sync::LazyLock;

use epochs::{Epochs, approved, handover};
use tidelog_core::{
    Account, ApprovedCharter, Charter, Digest, Epoch, Handover, HandoverProof, NodeId, OwnKeys,
    Parties, Party, Protocol, Rules, ViewKey, codec,
};
use tidelog_fuzz::{Edit, bend, bend_value};

static TRUTH: LazyLock<(Charter, Charter, ApprovedCharter, HandoverProof)> = LazyLock::new(|| {
    let epochs = Epochs::new();
    let (second, secrets) = (epochs.second(), epochs.second_secrets());
    let third = Charter::new(second.draft_next()).unwrap();
    let signed = (approved(&second, &secrets, &third), handover(&second, &secrets, &third));
    (second, third, signed.0, signed.1)
});

static ENTERED: LazyLock<(OwnKeys, Epoch)> = LazyLock::new(|| {
    let epochs = Epochs::new();
    (epochs.keychain(0), epochs.enter(0, &epochs.second()))
});

libfuzzer_sys::fuzz_target!(|edits: Vec<Edit>| {
    let (keys, entered) = &*ENTERED;
    let founding = Epoch::founding(keys);
    if let Some(bent) = bend_value::<Handover>(&entered.handovers[0], &edits)
        && let Ok(charter) = founding.check_handover(&bent)
    {
        assert_eq!(
            founding.next(keys, bent.into(), charter.into()).first_block,
            entered.first_block
        );
    }
    let (present, next, approved, proof) = &*TRUTH;
    let mut terms = next.terms().clone();
    let mut names = Vec::from_iter(terms.payers.iter().map(|it| it.name.clone()));
    names.dedup();
    let party = |name: String| {
        let key = ViewKey { party: name.clone(), secret: Digest::of(name.as_bytes()).0 };
        Party { topics: vec![format!("DE-{name}*")], name, view_key: key.public() }
    };
    let parties = Parties::new(names.into_iter().chain(["payee".into()]).map(party), true).unwrap();
    terms.amend(Protocol::CURRENT, |settings| {
        settings.parties = parties;
        settings.expelled.insert(NodeId(1));
        settings.key_retention.accounts.extend([(Account(0), 60), (Account(7), 90)]);
    });
    terms.extension = bend(&terms.extension, &edits).into();
    if let Ok(bent) = Charter::new(terms) {
        let mut again = bent.terms().clone();
        again.amend(Protocol::CURRENT, |_| ());
        assert_eq!(again.extension, bent.terms().extension);
    }
    let bytes = bend(next.bytes(), &edits);
    if let Ok(bent) = Charter::parse(&bytes) {
        assert_eq!(bent.bytes(), &bytes);
        assert_eq!(bent.hash() == next.hash(), bent.terms() == next.terms());
        if present.check_successor(&bent).is_ok() {
            let seats = present.terms().seats.iter().zip(&bent.terms().seats);
            assert!(
                seats
                    .filter(|(old, new)| (old.node.id, &old.keys) == (new.node.id, &new.keys))
                    .count()
                    >= 3
            );
            assert!(
                bent.committee(&Rules::for_size(4))
                    .ok()
                    .is_none_or(|it| it.id() == next.terms().cluster)
            );
        }
    }
    let bent = codec::decode::<ApprovedCharter>(&bend(&codec::encode(approved), &edits));
    if let Some(charter) = bent.ok().and_then(|it| it.verify(present).ok()) {
        assert_eq!(charter.hash(), next.hash());
    }
    let binary = codec::decode(&bend(&codec::encode(proof), &edits)).ok();
    let text = serde_json::from_slice(&bend(&serde_json::to_vec(proof).unwrap(), &edits)).ok();
    for bent in [binary, text].into_iter().flatten() {
        if let Ok(charter) = HandoverProof::verify(&bent, present) {
            assert_eq!((bent.block, charter.hash()), (proof.block, next.hash()));
        }
    }
});
