//! Rule S7: what counts as a share.

use tidelog_core::{Batch, Chunk, Digest, Encoding, Generation, Header, Slot, ValidatorId};

use super::{ME, only, thresholds};
use crate::retrieval::judge::{Gathered, Material};
use crate::retrieval::requests::Check;
use crate::retrieval::restoring::Restoring;
use crate::retrieval::step::{Step, Task};
use crate::wire::retrieval::{Answer, Holding};

fn payment() -> (Header, Batch, Encoding) {
    let batch = Batch::of([b"pay alice 10"]).unwrap();
    let encoding = Encoding::of(thresholds(), batch.bytes());
    let parent = Header::opening(ValidatorId(1), Generation(1)).tip();
    (Header::after(&parent, &batch, encoding.commitment(), Digest::ZERO), batch, encoding)
}

fn wanting(header: Header) -> Restoring {
    let mut restoring = Restoring::new(ME, tidelog_core::Sizes::of(thresholds().n));
    restoring.want(vec![(Slot(0), header)]);
    restoring
}

/// The share that the stores are given.
fn share(mut restoring: Restoring) -> Option<Vec<(ValidatorId, Chunk)>> {
    let mut step = Step::default();
    restoring.poll(&mut step).pop()?;
    let Task::KeepShares(mut fetched) = only(step.jobs).1 else { panic!("nothing is kept") };
    fetched.pop()?.into_share(ME, thresholds())
}

fn rebuilt(header: Header, material: Material) -> Option<Vec<(ValidatorId, Chunk)>> {
    let gathered = Gathered {
        slot: Slot(0),
        header,
        code: thresholds(),
        kind: Default::default(),
        time: Default::default(),
        material,
    };
    let mut restoring = wanting(header);
    restoring.take_entry(&gathered.judge(ME.into()).entry.unwrap());
    share(restoring)
}

#[test]
fn a_helper_counts_only_with_the_own_chunk_and_both_its_paths() {
    let (header, batch, encoding) = payment();
    for (holding, is_true) in [
        (Holding::Chunk(encoding.chunk(ME)), true),
        (Holding::Chunk(encoding.chunk_without_row_path(ME)), false),
        (Holding::Chunk(encoding.chunk(ValidatorId(3))), false),
        (Holding::Whole(batch.bytes().clone()), false),
        (Holding::Invalid(None), false),
    ] {
        let mut restoring = wanting(header);
        let check = restoring.take_answer(&[Slot(0)], Answer::Holdings(vec![holding]));
        assert_eq!(matches!(check, Check::Passed), is_true);
        assert_eq!(share(restoring), is_true.then(|| vec![(ME, encoding.chunk(ME))]));
    }
}

#[test]
fn a_clean_batch_gives_the_own_chunk_or_k_chunks_if_its_prints_are_false() {
    let (header, batch, encoding) = payment();
    let whole = || Material::Whole(batch.bytes().clone(), None);
    assert_eq!(rebuilt(header, whole()), Some(vec![(ME, encoding.chunk(ME))]));
    let share = rebuilt(Header { prints: Digest::of(b"false"), ..header }, whole());
    assert_eq!(share.map(|chunks| chunks.len()), Some(thresholds().k));
}

#[test]
fn a_verdict_on_the_word_of_peers_is_no_share() {
    assert_eq!(rebuilt(payment().0, Material::Invalid), None);
}
