//! An offline mirror has no key, so it decodes whatever a forger has put in a pack with the right
//! checksums. That must not crash it.
#![no_main]

use std::sync::Arc;

use tidelog_core::Slot;
use tidelog_fuzz::{head_of, with_checksum};
use tidelog_store::{Archive, ArchiveCopy, FolderArchive, MemoryDisk, Place};

/// A segment with one frame, as `docs/internals/storage.md` lays it out.
fn pack(path: &str, payload: &[u8]) -> Vec<u8> {
    let size = (64 + payload.len() as u64).to_le_bytes();
    let marks = [16, 28].map(|place| with_checksum(path, place, &size)).concat();
    let head = head_of(path, 40, payload).repeat(2);
    [&with_checksum("", 0, b"tidelog\0\x02\0\0\0"), &marks, &head, payload].concat()
}

libfuzzer_sys::fuzz_target!(|value: &[u8]| {
    let archive = Arc::new(FolderArchive::new(Arc::new(MemoryDisk::new(0))));
    for section in ["proofs", "handovers", "log"] {
        let path = format!("{section}/000000/000/0000000000000-0000000000000-00000000");
        archive.put(&path, pack(&path, &[&[0], value].concat()).into()).unwrap();
    }
    let copy = ArchiveCopy::new(vec![Place::Bucket(archive)]);
    assert_eq!(copy.span().unwrap(), Slot(0)..Slot(1));
    copy.furthest().unwrap();
    copy.entry(Slot(0), Some).unwrap();
    if let Some(proven) =
        copy.block_of(Slot(0), |_, _| true).unwrap().filter(|it| it.full.is_consistent())
    {
        assert!(proven.full.prove(Slot(0), proven.acks).is_some());
    }
});
