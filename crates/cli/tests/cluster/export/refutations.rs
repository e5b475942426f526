//! A payer and two of three mirrors mislead an exporter, and the honest mirror is heard late.

use tokio::task::block_in_place;

use super::payers::rows;
use super::postgres::Postgres;
use super::{Exporter, adopt, adopt_as_they_are, create, export, refusal};
use crate::gateway::harness::start_in;
use crate::harness::until;
use crate::mirrors::payees::Plot;
use crate::signing::{Writer, payment};

const BRAVO: &[&str] = &["--topic", "bravo"];
const MISLED: &[&str] = &["--topic", "bravo", "--mirror", "mirror-4"];

/// A log with a true payment, and a later one of which the liars show `shown`. Returns its slot.
fn plot(shown: &[(&str, &str)]) -> (Plot, Postgres, u64) {
    let plot = Plot::new();
    let postgres = Postgres::running(plot.cluster.spare_port());
    create(&plot.cluster, &postgres, BRAVO);
    let mut payer = Writer::new(&plot.cluster, 0);
    payer.extend(&[payment("early", "bravo", "5")]);
    let shown = Vec::from_iter(shown.iter().map(|(topic, sum)| payment("invoice", topic, sum)));
    let slot = payer.cheat(&[payment("invoice", "bravo", "1")], &shown);
    plot.lie(&[4, 5], slot, &shown);
    plot.hold_honest_mirror(true);
    (plot, postgres, slot.0)
}

/// No exporter goes on until the rows are discarded, and then the table becomes the log's.
fn assert_stopped_until_discarded(plot: &Plot, postgres: &Postgres, false_slot: u64) {
    let cluster = &plot.cluster;
    let said = refusal(cluster, postgres, BRAVO);
    let (_, rest) = said.split_once("holds from slot ").expect(&said);
    let slot: u64 = rest.split(' ').next().unwrap().parse().unwrap();
    assert!(slot <= false_slot, "{said}");
    std::fs::write(cluster.path("export.log"), "").unwrap();
    let mut standby = Exporter::start(cluster, postgres, BRAVO);
    until("the standby waits", || standby.logged().contains("is refuted"));

    postgres.dump();
    postgres.restore("--clean");
    let next = postgres.next_slot("tidelog").unwrap();
    assert!(adopt(cluster, postgres, next, &[]).unwrap_err().contains("is refuted"));
    if rows(postgres, "tidelog").len() == 2 {
        assert!(adopt(cluster, postgres, slot, &[]).unwrap_err().contains("has rows of slot"));
    }
    postgres.query(&format!("DELETE FROM tidelog WHERE slot >= {slot}"));
    assert!(refusal(cluster, postgres, BRAVO).contains("is refuted"));
    adopt(cluster, postgres, slot, &[]).unwrap();
    standby.until_beyond(postgres, "tidelog", false_slot);
    export(cluster, postgres, BRAVO);
    assert_eq!(rows(postgres, "tidelog"), ["payer-0|early||5", "payer-0|invoice||1"]);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_refuted_follower_stops_every_later_export_until_its_rows_are_discarded() {
    let (plot, postgres, slot) = plot(&[("bravo", "1000")]);
    let mut exporter = Exporter::start(&plot.cluster, &postgres, MISLED);
    exporter.until_beyond(&postgres, "tidelog", slot);
    assert_eq!(rows(&postgres, "tidelog")[1], "payer-0|invoice||1000");
    plot.hold_honest_mirror(false);
    until("it ends", || exporter.process.0.try_wait().unwrap().is_some());
    assert!(exporter.logged().contains("is refuted"), "{}", exporter.logged());
    plot.stop_lying();
    assert_stopped_until_discarded(&plot, &postgres, slot);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn the_next_exporter_finds_a_false_row_of_one_that_was_killed_before_it_heard_the_truth() {
    let (plot, postgres, slot) = plot(&[("bravo", "1000")]);
    Exporter::start(&plot.cluster, &postgres, MISLED).until_beyond(&postgres, "tidelog", slot);
    postgres.query("UPDATE tidelog_position SET seal = NULL");
    adopt_as_they_are(&plot.cluster, &postgres);
    plot.stop_lying();
    plot.hold_honest_mirror(false);
    assert_stopped_until_discarded(&plot, &postgres, slot);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn the_next_run_finds_a_payment_that_was_hidden_from_runs_that_have_ended() {
    let (plot, postgres, slot) = plot(&[("carol", "1")]);
    for _ in 0..2 {
        export(&plot.cluster, &postgres, MISLED);
        assert_eq!(rows(&postgres, "tidelog"), ["payer-0|early||5"]);
        Writer::new(&plot.cluster, 1).extend(&[payment("other", "carol", "2")]);
    }
    plot.stop_lying();
    plot.hold_honest_mirror(false);
    assert_stopped_until_discarded(&plot, &postgres, slot);
}

/// What an export says that takes no page before it has heard all three mirrors.
fn hear_honest_mirror_first(plot: &Plot, postgres: &Postgres) -> String {
    plot.hold_honest_mirror(false);
    // If that mirror were still behind, the export would read whole batches instead.
    let read = ["read", "--current", "--topic", "bravo", "--mirror", "mirror-6"];
    plot.cluster.ok(&[&read[..], &["--signers", "6", "--agree", "1"]].concat());
    refusal(&plot.cluster, postgres, &["--topic", "bravo", "--signers", "4,5,6", "--agree", "3"])
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn an_exporter_that_convicts_its_signers_about_a_committed_row_stops_every_later_export() {
    let (plot, postgres, slot) = plot(&[("bravo", "1000")]);
    export(&plot.cluster, &postgres, MISLED);
    let said = hear_honest_mirror_first(&plot, &postgres);
    assert!(said.contains("is proven faulty") && said.contains("is refuted"), "{said}");
    plot.hold_honest_mirror(true);
    assert!(refusal(&plot.cluster, &postgres, MISLED).contains("is refuted"));
    plot.stop_lying();
    plot.hold_honest_mirror(false);
    assert_stopped_until_discarded(&plot, &postgres, slot);
}

/// Tables for the topic, and a log in which nobody has lied.
fn honest_plot() -> (Plot, Postgres) {
    let plot = Plot::new();
    let postgres = Postgres::running(plot.cluster.spare_port());
    create(&plot.cluster, &postgres, BRAVO);
    (plot, postgres)
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_lie_about_a_slot_that_the_table_has_not_reached_refutes_no_row() {
    let (plot, postgres) = honest_plot();
    let mut payer = Writer::new(&plot.cluster, 0);
    payer.extend(&[payment("early", "bravo", "5")]);
    plot.hold_honest_mirror(true);
    export(&plot.cluster, &postgres, MISLED);
    let shown = [payment("invoice", "bravo", "1000")];
    plot.lie(&[4, 5], payer.cheat(&[payment("invoice", "bravo", "1")], &shown), &shown);
    let said = hear_honest_mirror_first(&plot, &postgres);
    assert!(said.contains("no row of the table rests on that"), "{said}");
    plot.stop_lying();
    export(&plot.cluster, &postgres, BRAVO);
    assert_eq!(rows(&postgres, "tidelog"), ["payer-0|early||5", "payer-0|invoice||1"]);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn however_the_position_is_moved_back_into_the_tail_or_before_it_the_export_goes_on() {
    let (plot, postgres) = honest_plot();
    let (cluster, mut payer) = (&plot.cluster, Writer::new(&plot.cluster, 0));
    let slots = ["one", "two"].map(|key| payer.extend(&[payment(key, "bravo", "5")]).0);
    export(cluster, &postgres, &["--topic", "bravo", "--signers", "4,5"]);
    plot.hold_honest_mirror(true);
    // The first tail has no rows and begins after the new position. The later ones span it.
    for (slot, is_by_hand) in [(slots[0], true), (slots[1], true), (slots[1], false)] {
        payer.extend(&[payment(&format!("other-{slot}-{is_by_hand}"), "carol", "2")]);
        export(cluster, &postgres, MISLED);
        assert!(postgres.query("SELECT landmark FROM tidelog_position").contains("unsettled"));
        let back = format!(
            "DELETE FROM tidelog WHERE slot >= {slot}; UPDATE tidelog_position SET next_slot = {slot}"
        );
        if is_by_hand {
            postgres.query(&back);
            adopt_as_they_are(cluster, &postgres);
        } else {
            // This is how `adopt` of 0.4.0 leaves the tables: sealed, and with the same landmark.
            postgres.query(&format!("SET tidelog.writing = on; {back}"));
        }
        Exporter::start(cluster, &postgres, MISLED).until_beyond(&postgres, "tidelog", slots[1]);
        assert_eq!(rows(&postgres, "tidelog"), ["payer-0|one||5", "payer-0|two||5"]);
    }
    plot.hold_honest_mirror(false);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_false_row_is_found_wherever_the_position_has_been_moved_since() {
    let (plot, postgres, slot) = plot(&[("bravo", "1000")]);
    let (cluster, mut other) = (&plot.cluster, Writer::new(&plot.cluster, 1));
    let within = other.extend(&[payment("within", "carol", "2")]);
    export(cluster, &postgres, MISLED);
    let beyond = other.extend(&[payment("beyond", "carol", "2")]).next();
    // The liars go on for a while, so each of these exports finds the same rows.
    for next in [beyond, within] {
        postgres.query("UPDATE tidelog_position SET parties = NULL, parties_left_out = NULL");
        adopt(cluster, &postgres, next.0, &[]).unwrap();
        export(cluster, &postgres, MISLED);
    }
    for next in [postgres.next_slot("tidelog").unwrap() + 1, within.0] {
        postgres.query("UPDATE tidelog_position SET seal = NULL");
        adopt(cluster, &postgres, next, &[]).unwrap();
    }
    plot.stop_lying();
    plot.hold_honest_mirror(false);
    assert_stopped_until_discarded(&plot, &postgres, slot);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs PostgreSQL: run checks/all"]
async fn a_tail_and_the_slots_that_a_move_skips_need_no_view_key() {
    let plot = Plot::new();
    let (cluster, postgres) = (&plot.cluster, Postgres::running(plot.cluster.spare_port()));
    let flags = ["--topic", "payer-1", "--mirror", "mirror-4"];
    create(cluster, &postgres, &flags[..2]);
    let (_gateway, payer) = start_in(cluster, "outbox", 8, &[]);
    plot.hold_honest_mirror(true);
    payer.pay("exported", "?to=payer-1", "1").await;
    export(cluster, &postgres, &flags);
    assert!(postgres.query("SELECT landmark FROM tidelog_position").contains("unsettled"));
    let skipped = payer.pay("skipped", "?to=payer-1", "2").await["slot"].as_u64().unwrap();

    std::fs::remove_file(cluster.path(".tidelog/view.keys")).unwrap();
    postgres.query("UPDATE tidelog_position SET parties = NULL, parties_left_out = NULL");
    adopt(cluster, &postgres, skipped + 1, &[]).unwrap();
    block_in_place(|| Writer::new(cluster, 1).extend(&[payment("clear", "payer-1", "3")]));
    export(cluster, &postgres, &flags);
    assert_eq!(rows(&postgres, "tidelog"), ["payer-0|exported||1", "payer-1|clear||3"]);
    assert_eq!(postgres.query("SELECT parties_left_out FROM tidelog_position"), "{}");
    plot.hold_honest_mirror(false);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_tail_with_the_earlier_kind_of_digest_refutes_no_row() {
    let (plot, postgres) = honest_plot();
    Writer::new(&plot.cluster, 0).extend(&[payment("early", "bravo", "5")]);
    export(&plot.cluster, &postgres, BRAVO);
    postgres.query(
        "SET tidelog.writing = on; UPDATE tidelog_position
         SET landmark = landmark::jsonb - 'unsettled_payments' || jsonb_build_object('unsettled',
             jsonb_build_object('from', 0, 'until', next_slot, 'digest', repeat('0', 64)))",
    );
    export(&plot.cluster, &postgres, BRAVO);
}
