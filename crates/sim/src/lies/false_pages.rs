//! `cheat-clients` against page receipts: each lie changes one part, and leaves the order acks true.

use bytes::Bytes;
use tidelog_api::{PageProof, digest};
use tidelog_core::{Batch, Fingerprinter, Layout, Thresholds};

/// How many ways [`falsify`] knows.
pub(super) const WAYS: u32 = 7;

const ELEMENT_BYTES: usize = 16;
const GROUP_BYTES: usize = 64;

/// Spoils the `proof` of transactions up to index `last`, in the batch of `header`.
pub(super) fn falsify(
    way: u32,
    thresholds: Thresholds,
    header: &tidelog_api::Header,
    last: u32,
    proof: &mut PageProof,
) {
    let PageProof { bytes, path, fingerprints } = proof;
    let end = bytes.len().saturating_sub(1);
    match way {
        0 => add(bytes, end, &[1]),
        1 if !fingerprints.is_empty() => add(fingerprints, 0, &[1]),
        // Zeros at the end would pass for padding, or for the fingerprint of a page of it.
        1 | 2 => *fingerprints = [&fingerprints[..], &[0; 2 * ELEMENT_BYTES]].concat().into(),
        3 => *bytes = [&bytes[..], &[0]].concat().into(),
        // A path that ends early would take an inner node for a page.
        4 => _ = path.pop(),
        // The first length changes, and so every body is elsewhere.
        5 => add(bytes, Batch::LENGTH_BYTES - 1, &[1]),
        _ => {
            let layout = Layout::new(thresholds, header.length);
            let root = digest(&header.root).expect("an honest port wrote the header");
            let change = vanishing(&Fingerprinter::new(&layout, &root));
            // Right after the lengths that the client reads. If its own bytes start too soon for
            // that, this is one more forged page.
            let at = (Batch::LENGTH_BYTES * (last as usize + 1)).next_multiple_of(GROUP_BYTES);
            add(bytes, if at + change.len() <= bytes.len() { at } else { 0 }, &change);
        }
    }
}

fn add(bytes: &mut Bytes, at: usize, change: &[u8]) {
    let mut changed = bytes.to_vec();
    changed.iter_mut().skip(at).zip(change).for_each(|(byte, change)| *byte ^= change);
    *bytes = changed.into();
}

/// Whole groups that can be added anywhere in a page without changing its fingerprint: the product
/// of x + point over all points.
fn vanishing(fingerprinter: &Fingerprinter) -> Vec<u8> {
    // The page of the elements e and 0 has the fingerprint e times each point.
    let times_points = |element: u128| {
        let products = fingerprinter.row(&groups(&[element, 0]));
        Vec::from_iter(products.as_chunks().0.iter().map(|it| u128::from_le_bytes(*it)))
    };
    let mut product = vec![1];
    for point in 0..times_points(1).len() {
        let lower = Vec::from_iter(product.iter().map(|it| times_points(*it)[point]));
        product.push(0);
        product[1..].iter_mut().zip(lower).for_each(|(term, lower)| *term ^= lower);
    }
    groups(&product)
}

/// `elements` in the code's layout, behind as many zeros as fill the first group.
fn groups(elements: &[u128]) -> Vec<u8> {
    let padded =
        [&[0; 3][..elements.len().next_multiple_of(4) - elements.len()], elements].concat();
    let half = |four: &[u128], shift: u32| {
        Vec::from_iter(four.iter().flat_map(|it| ((it >> shift) as u64).to_le_bytes()))
    };
    padded.chunks(4).flat_map(|four| [half(four, 0), half(four, 64)].concat()).collect()
}

#[cfg(test)]
mod tests {
    use tidelog_core::{Digest, Encoding, Header, Invalid, Pages, ProofError, Tip, ValidatorId};

    use super::*;

    #[test]
    fn each_lie_is_caught_by_the_check_that_it_aims_at() {
        for thresholds in [4, 128, 400].map(Thresholds::of) {
            let batch = Batch::of((0..200).map(|number| [number; 250])).unwrap();
            let encoding = Encoding::of(thresholds, batch.bytes());
            let parent = Tip::none(ValidatorId(0));
            let header = Header::after(&parent, &batch, encoding.commitment(), Digest::ZERO);
            let true_proof = PageProof::from(Pages::coded(&batch, &encoding).prove([20]).unwrap());
            let lie = |way| {
                let mut proof = true_proof.clone();
                falsify(way, thresholds, &(&header).into(), 20, &mut proof);
                tidelog_core::PageProof::try_from(proof).unwrap()
            };
            let error = |way| lie(way).verify(thresholds, &header, [(20, &[20; 250][..])]).err();
            let path = || ProofError::Path("pages");
            let (prints, size) = (Invalid::Prints.into(), ProofError::Size);
            let expected =
                [path(), prints, size("fingerprints"), size("pages"), path(), path(), path()];
            assert_eq!(Vec::from_iter((0..WAYS).filter_map(error)), expected);

            let layout = Layout::new(thresholds, header.length);
            let first = layout.span(0).len();
            let row = |bytes: &[u8]| Fingerprinter::new(&layout, &header.root).row(&bytes[..first]);
            let chosen = lie(WAYS - 1).bytes;
            assert!(chosen != true_proof.bytes && row(&chosen) == row(&true_proof.bytes));
        }
    }
}
