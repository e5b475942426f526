//! Rule R10: an honest answer to a request from before a restart, which comes after it.

use std::mem;

use tidelog_core::ValidatorId;
use tidelog_protocol::retrieval::Input;
use tidelog_protocol::wire::retrieval::Message;
use tidelog_store::Judged;

use crate::cluster::{Cluster, seconds};
use crate::validator::{Manner, call_all_invalid};

const VICTIM: usize = 0;
const SLOW: usize = 1;
const LIAR: usize = 2;

#[test]
fn a_true_verdict_for_an_earlier_process_does_not_make_an_honest_batch_invalid() {
    let mut cluster = Cluster::new(4);
    // The slow one did not vote for the liar's invalid batch, so its answer is its verdict alone.
    cluster.voters = vec![VICTIM, LIAR, 3];
    cluster.disperse_garbage(LIAR);
    cluster[VICTIM].manner = Manner::Away;
    cluster.order();
    cluster.run_for(seconds(5));
    cluster[SLOW].held_parts = Some(Vec::new());
    cluster.bring_back(VICTIM).run_for(seconds(10)).assert_has_log(VICTIM);
    let late = cluster[SLOW].held_parts.as_mut().map(mem::take).unwrap();
    assert!(late.iter().any(|(_, it)| matches!(&it.message, Message::Part(it) if it.id.0 == 0)));

    // The new process asks the slow one about the next batch, with the same id.
    cluster[VICTIM].restart();
    cluster[LIAR].manner = Manner::Lying(call_all_invalid);
    cluster.voters = (0..4).collect();
    let slot = cluster.disperse(3, 600_000);
    cluster.order();
    cluster.run_for(seconds(1) / 100);
    for (_, envelope) in late {
        cluster.tell(VICTIM, Input::Message { from: ValidatorId(SLOW as u16).into(), envelope });
    }
    cluster.run_for(seconds(10));
    assert_eq!(cluster[VICTIM].store().log().judged(slot).unwrap(), Some(Judged::Clean));
}
