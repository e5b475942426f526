//! Leavers of a cluster whose number of seats has changed (rule H12).

use std::time::Duration;

use tidelog_api::Membership;

use super::consortium::Consortium;
use super::seats::where_nobody_downloads;

/// Seven seats have saved a batch, and five are left. It takes three of those to rebuild it.
async fn shrunk_from_seven_to_five() -> Consortium {
    let mut cluster = where_nobody_downloads().await;
    for n in [5, 7] {
        cluster.resize(n).await;
        cluster.save_at(n - 1).await;
    }
    cluster.resize(5).await;
    for leaver in [5, 6] {
        destroy_when_free(&mut cluster, leaver).await;
    }
    cluster
}

async fn destroy_when_free(cluster: &mut Consortium, leaver: usize) {
    cluster.wait_for(leaver, |it| it.membership() == Membership::Left).await;
    cluster.wipe(leaver);
}

/// A leaver asks each member twice a second, so this leaves it time to be sent away.
async fn assert_stays(cluster: &Consortium, leaver: usize) {
    cluster.wait_for(leaver, |it| it.membership() != Membership::Member).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(cluster.wait_for(leaver, |_| true).await.membership(), Membership::Leaving);
}

#[tokio::test]
async fn a_removed_seat_waits_for_a_silent_one_only_until_that_is_replaced() {
    let mut cluster = shrunk_from_seven_to_five().await;
    cluster.wait_until_sound(0).await;
    cluster.wipe(3);
    cluster.resize(4).await;
    assert_stays(&cluster, 4).await;

    let (newcomer, terms) = cluster.enrol(3);
    cluster.run_newcomer(newcomer, &terms);
    cluster.pass(terms).await;
    destroy_when_free(&mut cluster, 4).await;
    cluster.nodes.stop(0);
    cluster.nodes.restart_as(1, false);
    cluster.assert_whole_log_at(1).await;
}

/// Its successor might be lying, and the three others would then have no chunk to spare.
#[tokio::test]
async fn after_a_shrinking_a_successors_word_does_not_send_its_leaver_away() {
    let mut cluster = shrunk_from_seven_to_five().await;
    cluster.resize(4).await;
    destroy_when_free(&mut cluster, 4).await;

    let (newcomer, terms) = cluster.enrol(1);
    cluster.pass(terms.clone()).await;
    cluster.nodes.stop(3);
    cluster.run_newcomer(newcomer, &terms);
    cluster.wait_for(newcomer, |it| it.is_restored_in(cluster.file.epoch())).await;
    assert_stays(&cluster, 1).await;

    cluster.nodes.run(3);
    destroy_when_free(&mut cluster, 1).await;
}
