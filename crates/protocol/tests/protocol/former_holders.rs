//! What a seat's former holder has told retrieval does not add to the words of today's liars (rule H7).

use tidelog_core::ValidatorId;
use tidelog_protocol::retrieval::Input;
use tidelog_protocol::wire::retrieval::Holding;

use crate::harness::*;

const EXPELLED: ValidatorId = ValidatorId(3);

#[test]
fn the_verdict_of_an_expelled_liar_does_not_help_to_call_a_sound_batch_invalid() {
    let stored = Stored::of(b"pay alice 10");
    let mut reader = Reader::new(stored.header);
    let said_by = |liar| {
        holding(move |peer, _| if peer == liar { Holding::Invalid(None) } else { Holding::Missing })
    };
    reader.run(30 * SECOND, said_by(EXPELLED));
    reader.input(Input::NewHolders([EXPELLED].into_iter().collect()));
    reader.run(60 * SECOND, said_by(ValidatorId(2)));
    assert_eq!(reader.entry(), None);
    reader.run(60 * SECOND, holding(|peer, form| stored.voted(peer, form)));
    assert_eq!(reader.entry().unwrap().leaf, stored.leaf());
}
