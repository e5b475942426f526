//! The load is what the scenario says.

use std::collections::BTreeSet;
use std::io::Write;
use std::path::Path;

use flate2::{Compression, write::GzEncoder};
use tidelog_lab::clients::traffic::{Arrival, Traffic};
use tidelog_lab::scenario::Scenario;

fn scenario(seed: u64, load: &str) -> Scenario {
    let text = format!(
        "about = ''\nnodes = 4\nseed = {seed}\nseconds = 10\nsettle_seconds = 1\n\
         [[load]]\nname = 'payments'\n{}",
        load.replace("; ", "\n")
    );
    Scenario::parse(&text, Path::new("traffic.toml")).unwrap()
}

fn arrivals(scenario: &Scenario) -> Vec<Arrival> {
    Traffic::new(scenario).sources().iter().flat_map(|source| source.arrivals(scenario)).collect()
}

#[test]
fn arrivals_are_poisson_and_keep_to_their_window() {
    let arrivals = arrivals(&scenario(1, "tx_per_s = 5000; from = 2; until = 6"));
    let mut counts = [0.0; 4000];
    arrivals.iter().for_each(|arrival| counts[arrival.label.due_ms as usize - 2000] += 1.0);
    let mean = counts.iter().sum::<f64>() / 4000.0;
    let variance = counts.iter().map(|count| (count - mean).powi(2)).sum::<f64>() / 4000.0;
    assert!((4.9..5.1).contains(&mean), "{mean} a millisecond");
    assert!((4.6..5.4).contains(&variance), "a variance of {variance}");
}

#[test]
fn the_seed_fixes_the_load() {
    let load = "tx_per_s = 100; tx_bytes = [1, 1000]";
    assert_eq!(arrivals(&scenario(1, load)), arrivals(&scenario(1, load)));
    assert_ne!(arrivals(&scenario(1, load)), arrivals(&scenario(2, load)));
}

#[test]
fn zipf_gives_the_node_of_rank_r_one_rth_and_its_clients_share_that() {
    let traffic = Traffic::new(&scenario(1, "tx_per_s = 5000; zipf = 1.0; clients_per_node = 2"));
    let rates: Vec<_> = traffic.sources().iter().map(|source| source.tx_per_s.round()).collect();
    assert_eq!(rates, [1200.0, 1200.0, 600.0, 600.0, 400.0, 400.0, 300.0, 300.0]);
}

#[test]
fn each_decade_of_sizes_gets_as_many_transactions() {
    let arrivals = arrivals(&scenario(1, "tx_per_s = 3000; tx_bytes = [10, 9999]"));
    for decade in 1..=3 {
        let count = arrivals.iter().filter(|arrival| arrival.bytes.ilog10() == decade).count();
        assert!((9600..10400).contains(&count), "{count} of about 10^{decade} bytes");
    }
}

#[test]
fn transactions_are_fresh_and_incompressible_and_yet_recognised() {
    let scenario = scenario(1, "tx_per_s = 200; tx_bytes = [16, 500]");
    let (traffic, arrivals) = (Traffic::new(&scenario), arrivals(&scenario));
    let transactions = traffic.make(&arrivals);
    assert_eq!(BTreeSet::from_iter(&transactions).len(), arrivals.len());

    let mut packed = GzEncoder::new(Vec::new(), Compression::best());
    packed.write_all(&transactions.concat()).unwrap();
    assert!(packed.finish().unwrap().len() >= transactions.concat().len());

    for (arrival, transaction) in arrivals.iter().zip(&transactions) {
        assert_eq!(transaction.len(), arrival.bytes);
        assert_eq!(traffic.recognise(transaction), Some(arrival.label));
    }
    assert_eq!(traffic.recognise(b"some liar's own transaction"), None);
}
