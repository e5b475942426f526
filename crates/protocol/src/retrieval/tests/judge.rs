//! Rule F6: the verdict depends on the chunks alone, and not on why they were gathered.

use tidelog_core::{
    Batch, Commitment, Digest, Encoding, Fingerprinter, Generation, Header, Layout, Slot, row_tree,
};

use super::{ME, thresholds};
use crate::retrieval::judge::{Gathered, Material};

#[test]
fn a_clean_batch_with_false_prints_is_clean_in_the_second_pass_too() {
    let (thresholds, batch) = (thresholds(), Batch::of([b"pay alice 10"]).unwrap());
    let encoding = Encoding::of(thresholds, batch.bytes());
    let layout = Layout::new(thresholds, batch.bytes().len() as u32);
    let fingerprinter = Fingerprinter::new(&layout, &encoding.root());
    let row = |id| fingerprinter.row(&encoding.chunk(id).data);
    let mut rows = Vec::from_iter(thresholds.validators().map(row));
    rows[3][0] ^= 1;
    let rows = row_tree(&rows);
    let commitment = Commitment { root: encoding.root(), prints: rows.root() };
    let opening = Header::opening(ME, Generation(1));
    let header = Header::after(&opening.tip(), &batch, commitment, Digest::ZERO);

    let chunks = thresholds.validators().take(thresholds.k).map(|id| {
        let mut chunk = encoding.chunk(id);
        chunk.row_path = rows.path(id.index());
        chunk.verify(thresholds, &header, id).unwrap().verify_row(thresholds, &header).unwrap()
    });
    let gathered = Gathered {
        code: thresholds,
        time: Default::default(),
        slot: Slot(0),
        header,
        kind: Default::default(),
        material: Material::Unclean(chunks.collect()),
    };
    let entry = gathered.judge(ME.into()).entry.unwrap();
    assert_eq!((entry.batch, entry.evidence), (Some(batch), None));
}
