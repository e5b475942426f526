//! An outbox whose seals had no binding opens with the very envelopes that it has sent.

use bytes::Bytes;
use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;
use tidelog_core::{Digest, Payment, Slot, Validity, codec};
use tidelog_store::{MemoryDisk, RecordLog};

use crate::fixture::{Folder, validity};

const NAME: u64 = 7;
const SECRET: [u8; 32] = [9; 32];
/// The numbers of two kinds of record in `pending/`.
const ACCEPTED: u32 = 0;
const SEALED: u32 = 2;

fn named(kind: u8) -> Vec<u8> {
    [&[kind][..], &NAME.to_be_bytes()].concat()
}

fn envelope(key: &str, validity: Validity, topics: &[Vec<u8>]) -> Payment {
    Payment::new(validity, key.as_bytes(), topics.iter().chain([&named(0xff)]), b"10").unwrap()
}

#[test]
fn it_keeps_its_envelopes_and_knows_their_seals() {
    let folder = Folder::of(MemoryDisk::new(0));
    let open = |name| RecordLog::open(folder.disk.clone(), name, u64::MAX).unwrap();
    let [mut identity, mut pending, _] = ["identity", "pending", "settled"].map(open);
    let (home, outdated_at) = ((0u64, None::<()>), None::<Slot>);
    identity.push(&(2u32, Digest::ZERO, NAME, SECRET, home, outdated_at)).unwrap();
    let unstamped = Validity { expiry: Slot(0), lifetime: 1 };
    let drafts = ["carrier", "salted"].map(|key| envelope(key, unstamped, &[]).bytes().clone());
    let through = pending.push(&(ACCEPTED, Vec::<Bytes>::from(drafts))).unwrap();
    let (valid, serial) = (validity(10), (5u64, 0u64, Slot(11)));
    let carrier = Digest::of(b"carrier").0.first_chunk::<16>().copied();
    pending.push(&(SEALED, (through, valid.expiry, valid.lifetime), serial, carrier)).unwrap();
    [identity, pending].iter_mut().for_each(|log| log.sync().unwrap());

    let text = codec::encode(&serial);
    let mac = Hmac::<Sha256>::new_from_slice(&SECRET).unwrap().chain_update(&text);
    let tag = mac.finalize().into_bytes();
    let seal = [named(0xfe), [&[0xfd], &text[..], &tag[..16]].concat()];
    let salt = [[&[0xfc], &tag[..8]].concat()];
    let sent = [envelope("carrier", valid, &seal), envelope("salted", valid, &salt)];
    for _ in 0..2 {
        let mut outbox = folder.open();
        assert_eq!(outbox.unsettled(), sent);
        let [seal] = outbox.sealer().seals(&sent[0])[..] else { panic!("it has one seal") };
        outbox.inspect(&[(Slot(12), seal)], Slot(13)).unwrap();
        assert_eq!(outbox.usage().standing, tidelog_gateway::outbox::Standing::Moved);
        assert!(outbox.conversion().is_some());
    }
}
