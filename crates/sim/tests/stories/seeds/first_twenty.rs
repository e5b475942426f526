//! Twenty seeds of each kind, for nextest's profile `quick`. So few cannot show that every fault is
//! drawn, which is left to the tests of the parent module.

macro_rules! kinds {
    ($($test:ident: $play_all:expr;)*) => {$(
        #[test]
        fn $test() {
            super::assert_passed(&($play_all)(0..20));
        }
    )*};
}

kinds! {
    plain_histories_keep_every_promise: |seeds| tidelog_sim::play_all(seeds, None);
    histories_with_ailing_validators_keep_every_promise: tidelog_sim::play_all_ailing;
    histories_with_kept_archives_keep_every_promise: tidelog_sim::play_all_kept_archives;
    histories_with_payers_keep_every_promise: tidelog_sim::play_all_payers;
    histories_with_restoring_keep_every_promise: tidelog_sim::play_all_restoring;
    histories_with_old_disks_keep_every_promise: tidelog_sim::play_all_old_disks;
    histories_with_handovers_keep_every_promise: tidelog_sim::play_all_handovers;
    histories_with_resizes_keep_every_promise: tidelog_sim::play_all_resizes;
    histories_with_mirrors_keep_every_promise: tidelog_sim::play_all_mirrors;
    histories_with_mirrors_and_handovers_keep_every_promise: tidelog_sim::play_all_mirrors_and_handovers;
    histories_with_time_keep_every_promise: tidelog_sim::play_all_time;
    histories_with_leases_keep_every_promise: tidelog_sim::play_all_leases;
    histories_with_parking_keep_every_promise: tidelog_sim::play_all_parking;
}
