//! A liar's batch, of any bytes and any count, truly coded. Exactly what readers take for a transaction
//! must have a page proof, and a bent proof or claim may verify only for what they read.
#![no_main]

use tidelog_core::{Batch, Digest, Encoding, Header, Pages, Thresholds, Tip, ValidatorId};
use tidelog_fuzz::{Edit, bend_value};

libfuzzer_sys::fuzz_target!(|input: (u8, u8, [u8; 2], Vec<Edit>, &[u8])| {
    let (n, count, indices, edits, bytes) = input;
    let thresholds = Thresholds::of(4 + usize::from(n));
    let encoding = Encoding::of(thresholds, bytes);
    let (parent, commitment) = (Tip::none(ValidatorId(0)), encoding.commitment());
    let header = Header::after(&parent, &Batch::default(), commitment, Digest::ZERO);
    let header = Header { length: bytes.len() as u32, count: count.into(), ..header };
    let Ok(batch) = Batch::framed(&header, bytes.to_vec().into()) else { return };
    let read = |index: u32| batch.transactions().nth(index as usize).filter(|it| !it.is_empty());

    let indices = indices.map(u32::from);
    let proof = Pages::coded(&batch, &encoding).prove(indices);
    assert_eq!(proof.is_some(), indices.iter().all(|index| read(*index).is_some()));
    let Some(proof) = proof else { return };
    let claims = indices.map(|index| (index, read(index).unwrap().to_vec()));
    let told = (proof, claims, header.length, header.count);
    let Some(bent) = bend_value(&told, &edits) else { return };

    let (proof, claims, length, count) = &bent;
    let shown = Header { length: *length, count: *count, ..header };
    let verified = proof.verify(thresholds, &shown, claims.iter().map(|(at, it)| (*at, &it[..])));
    assert!(verified.is_ok() || bent != told, "a true proof fails");
    if let Ok(pages) = verified {
        let batch = Batch::framed(&shown, batch.bytes().clone()).unwrap();
        for (index, claimed) in claims {
            assert_eq!(batch.transactions().nth(*index as usize), Some(&claimed[..]));
            assert!(!claimed.is_empty() && pages.prove([*index]).is_some());
        }
    }
});
