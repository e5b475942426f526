//! A store whose blocks retired keys have forged, and that then learns the true ones.

use tidelog_store::Store;

use crate::{
    history::{History, decide, settings},
    machine::Machine,
};

#[test]
fn a_block_of_another_history_stops_the_store_for_good() {
    let (forged, truth) = (History::of(10, 50), History::of(20, 60));
    // The true block takes the place of a held one, follows the last, or comes after a gap.
    for number in [5, 11, 20] {
        let machine = Machine::new(settings());
        let store = machine.open();
        store.blocks().backfill(&forged.blocks[1..]).unwrap();
        let learn = |store: &Store| {
            store.commit(&decide(&truth.blocks[number]))?;
            store.blocks().backfill(&truth.blocks[11..number.max(11)])
        };
        assert!(learn(&store).unwrap_err().to_string().contains("the log has forked"));
        assert!(store.commit(&decide(&truth.blocks[19])).is_err() && store.reopen().is_err());
        assert_eq!(
            store.blocks().get(forged.blocks[5].block.number).unwrap().as_ref(),
            Some(&forged.blocks[5])
        );
        drop(store);
        assert!(machine.try_open().is_err());
    }
}
