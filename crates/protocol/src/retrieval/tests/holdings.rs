//! Rule R2: an answer must be of the shape that was asked for, and false bytes name their sender.

use tidelog_core::{
    Batch, Chunk, Digest, Encoding, Generation, Header, Recoding, Slot, ValidatorId,
};

use super::{ME, OneBlock, buffer, judge, only, poll, thresholds};
use crate::retrieval::buffer::DownloadBuffer;
use crate::retrieval::holdings::Holdings;
use crate::retrieval::judge::{Failure, Material};
use crate::retrieval::requests::Check;
use crate::retrieval::step::{Step, Task};
use crate::wire::retrieval::{Answer, Form, Holding, Recoded};

const PEER: ValidatorId = ValidatorId(2);

/// Answers a request for slot 0, whose batch has one byte.
fn answer(form: Form, holdings: Vec<Holding>) -> (Check, DownloadBuffer) {
    let mut buffer = buffer(Slot(0));
    buffer.admit(Slot(3), usize::MAX, &OneBlock::new());
    let (mut checker, answer) =
        (Holdings::new(ME.into(), thresholds()), Answer::Holdings(holdings));
    (checker.take_answer(&mut buffer, (PEER.into(), form), &[Slot(0)], answer), buffer)
}

#[test]
fn an_answer_of_another_number_form_or_length_is_false() {
    let recoded = Recoded { leaf: Digest::ZERO, recoding: Recoding::of(thresholds(), b"a", PEER) };
    for (form, holdings) in [
        (Form::Chunk, vec![Holding::Missing; 2]),
        (Form::Chunk, vec![Holding::Whole("a".into())]),
        (Form::Whole, vec![Holding::Whole("ab".into())]),
        (Form::Chunk, vec![Holding::Mended(None, Some(Box::new(recoded)))]),
    ] {
        assert!(matches!(answer(form, holdings).0, Check::Failed));
    }
}

#[test]
fn whole_bytes_that_fail_the_check_are_held_against_the_peer_that_sent_them() {
    let (_, mut buffer) = answer(Form::Whole, vec![Holding::Whole("a".into())]);
    let (ticket, found) = judge(&mut buffer);
    let failed = buffer.judged(&ticket, found, &mut Step::default());
    assert_eq!(
        Vec::from_iter(failed.iter().map(|it| it.failure)),
        [Failure::FalseBytes(Some(PEER.into()))]
    );
}

#[test]
fn a_second_path_that_is_not_checked_is_not_kept() {
    let batch = Batch::of([b"x"]).unwrap();
    let encoding = Encoding::of(thresholds(), batch.bytes());
    let parent = Header::opening(PEER, Generation(1)).tip();
    let header = Header::after(&parent, &batch, encoding.commitment(), Digest::ZERO);
    let (mut buffer, mut checker) = (buffer(Slot(0)), Holdings::new(ME.into(), thresholds()));
    buffer.admit(Slot(1), usize::MAX, &OneBlock::with(vec![header]));
    for peer in [1, 2].map(ValidatorId) {
        let padded = Chunk { row_path: vec![Digest::ZERO; 10_000], ..encoding.chunk(peer) };
        let answer = Answer::Holdings(vec![Holding::Chunk(padded)]);
        checker.take_answer(&mut buffer, (peer.into(), Form::Chunk), &[Slot(0)], answer);
    }
    let Task::Judge(gathered) = only(poll(&mut buffer)).1 else { panic!("nothing to judge") };
    let Material::Chunks(chunks) = &gathered[0].material else { panic!("no chunks") };
    assert!(chunks.iter().all(|it| it.chunk().row_path.is_empty()));
}
