//! Finding the primary among the hosts of an address.
//!
//! The library tries them strictly in turn, so a frozen server, whose machine still accepts connections,
//! would hide all that come after it. Here each host has only a head start on the next.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Error, Result};
use futures::stream::{FuturesUnordered, StreamExt};
use rand::seq::SliceRandom;
use tokio::net::lookup_host;
use tokio_postgres::Config;
use tokio_postgres::config::{Host, LoadBalanceHosts, SslMode};

/// Far longer than a sound server takes, so that the order of the hosts still counts.
pub const HEAD_START: Duration = Duration::from_secs(5);

/// The first connection that `connect` makes, or else the failure of each in their order.
pub async fn first_to_connect<T>(
    config: &Config,
    connect: impl AsyncFn(Config) -> Result<T>,
) -> Result<T, Vec<Error>> {
    let hosts = split(config);
    let are_several = hosts.len() > 1;
    let attempt = async |(index, host): (usize, Config)| {
        let outcome = connect(host).await.map_err(|error| {
            if are_several { error.context(format!("host {}", index + 1)) } else { error }
        });
        (index, outcome)
    };
    let mut untried = hosts.into_iter().enumerate().map(attempt);
    let (mut trying, mut failures) = (FuturesUnordered::new(), BTreeMap::new());
    loop {
        trying.extend(untried.next());
        match tokio::time::timeout(HEAD_START, trying.next()).await {
            Ok(Some((_, Ok(connection)))) => return Ok(connection),
            Ok(Some((index, Err(failure)))) => drop(failures.insert(index, failure)),
            Ok(None) => return Err(failures.into_values().collect()),
            Err(_still_trying) => {}
        }
    }
}

/// The settings of one `host` for each address that its name has now. The name stays, for TLS to verify.
/// If it has no such name, or that has no address, the library finds its way or says why not.
pub async fn at_each_address(host: Config) -> Vec<Config> {
    let ([Host::Tcp(name)], []) = (host.get_hosts(), host.get_hostaddrs()) else {
        return vec![host];
    };
    let found = lookup_host((name.as_str(), 0)).await.into_iter().flatten();
    let mut all = Vec::from_iter(found.map(|it| host.clone().hostaddr(it.ip()).clone()));
    if host.get_load_balance_hosts() == LoadBalanceHosts::Random {
        all.shuffle(&mut rand::rng());
    }
    if all.is_empty() { vec![host] } else { all }
}

/// The settings for each host alone. Lists that do not fit together are left for the library to refuse.
fn split(all: &Config) -> Vec<Config> {
    let (hosts, addresses, ports) = (all.get_hosts(), all.get_hostaddrs(), all.get_ports());
    let count = hosts.len().max(addresses.len());
    let fits = |length| length == 0 || length == count;
    if count == 0 || !fits(hosts.len()) || !fits(addresses.len()) {
        return vec![all.clone()];
    }
    if ports.len() != 1 && !fits(ports.len()) {
        return vec![all.clone()];
    }
    let alone = |index| {
        let mut one = without_hosts(all);
        match (hosts.get(index), addresses.get(index)) {
            (Some(Host::Tcp(name)), _) => one.host(name),
            (Some(Host::Unix(path)), None) => one.host_path(path).ssl_mode(SslMode::Disable),
            _ => &mut one,
        };
        if let Some(address) = addresses.get(index) {
            one.hostaddr(*address);
        }
        if let Some(port) = ports.get(index).or(ports.first()) {
            one.port(*port);
        }
        one
    };
    (0..count).map(alone).collect()
}

/// The library cannot take a host out. The caller sets all else anew for each host.
fn without_hosts(all: &Config) -> Config {
    let mut rest = Config::new();
    rest.ssl_mode(all.get_ssl_mode())
        .ssl_negotiation(all.get_ssl_negotiation())
        .channel_binding(all.get_channel_binding())
        .load_balance_hosts(all.get_load_balance_hosts())
        .keepalives(all.get_keepalives());
    all.get_user().map(|it| rest.user(it));
    all.get_password().map(|it| rest.password(it));
    all.get_dbname().map(|it| rest.dbname(it));
    all.get_options().map(|it| rest.options(it));
    all.get_application_name().map(|it| rest.application_name(it));
    all.get_connect_timeout().map(|it| rest.connect_timeout(*it));
    all.get_keepalives_retries().map(|it| rest.keepalives_retries(it));
    rest
}
