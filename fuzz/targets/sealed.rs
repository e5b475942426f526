//! Sealed envelopes. One that anybody has bent does not open. One whose payer has bent any part
//! before sealing it shows all readers the same envelope, and the payer opens it if anybody does.
#![no_main]

#[path = "../../crates/core/tests/core/lying_payer.rs"]
mod lying_payer;

use std::sync::LazyLock;

use lying_payer::Draft;
use tidelog_core::{Account, Digest, Envelope, Parties, Party, Sealed, ViewKey, ViewKeyring};
use tidelog_fuzz::{Edit, bend};

const ACCOUNT: Account = Account(3);
const NAMES: [&str; 3] = ["acme", "bolt", "crux"];

fn view_key(party: &str) -> ViewKey {
    ViewKey { party: party.into(), secret: Digest::of(party.as_bytes()).0 }
}

static PARTIES: LazyLock<Parties> = LazyLock::new(|| {
    let party = |it: &str| Party { name: it.into(), view_key: view_key(it).public(), topics: vec![] };
    Parties::new(NAMES.map(party), false).unwrap()
});
static READERS: LazyLock<[ViewKeyring; 3]> =
    LazyLock::new(|| NAMES.map(|it| ViewKeyring::new(Digest::ZERO, [view_key(it)])));
static HONEST: LazyLock<Draft> = LazyLock::new(|| {
    let request = ("invoice-17", &NAMES[1..], "pay 10");
    Draft::new((Digest::ZERO, &PARTIES, ACCOUNT), &view_key("acme"), request)
});

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<Edit>)| {
    let ((choice, edits), mut draft) = (input, HONEST.clone());
    let open = |sealed| READERS.each_ref().map(|it| it.open(&PARTIES, "acme", ACCOUNT, sealed).ok());
    match choice % 4 {
        0 => {
            let honest = draft.seal();
            let bent = Sealed::parse(bend(honest.bytes(), &edits).into());
            let Some(bent) = bent.filter(|it| *it != honest) else { return };
            return assert_eq!(open(&bent), [None, None, None]);
        }
        1 => draft.body = bend(&draft.body, &edits),
        2 => draft.salt = bend(&draft.salt, &edits),
        _ => draft.count = choice / 4,
    }
    let sealed = draft.seal();
    let [payer, payees @ ..] = open(&sealed);
    assert!(payees.iter().all(|it| it.is_none() || *it == payer), "{payees:?} and {payer:?}");
    if let Some(opened) = payer {
        assert_eq!(Envelope::parse(opened.envelope.bytes().clone()), Some(opened.envelope));
    }
});
