//! Reads a database's address. Where the library would take it otherwise than libpq does, it is
//! either made to agree or refused, so that the exporter never writes to another server than `psql` would.

use anyhow::{Result, anyhow, ensure};
use tokio_postgres::Config;

/// The library has no name for these, and the exporter verifies whenever it uses TLS.
const VERIFYING_MODES: [&str; 2] = ["verify-full", "verify-ca"];

pub fn parse(address: &str) -> Result<Config> {
    let config = parse_with_any_mode(address).map_err(|error| {
        anyhow!(
            "cannot understand the database's address: {:#}\n\
             remedy: write postgresql://USER@HOST/NAME, and name certificates with --database-ca",
            anyhow::Error::from(error)
        )
    })?;
    let (hosts, addresses) = (config.get_hosts().len(), config.get_hostaddrs().len());
    ensure!(
        hosts + addresses > 0,
        "the database's address names no host, and PGHOST is not read\n\
         remedy: name its host, or the folder of its socket, as in postgresql:///NAME?host=/run/postgresql"
    );
    // A list of n has n - 1 commas. With fewer, the library has added up what libpq would have replaced.
    let most = address.matches(',').count() + 1;
    ensure!(
        hosts.max(addresses).max(config.get_ports().len()) <= most,
        "the database's address gives its host or its port twice\n\
         remedy: give each once, with commas between several hosts"
    );
    Ok(config)
}

/// Only the mode makes the difference between an address that parses and one that does not. So the
/// same words in a password are left as they are.
fn parse_with_any_mode(address: &str) -> Result<Config, tokio_postgres::Error> {
    address.parse().or_else(|error| {
        let mut words = VERIFYING_MODES.iter().flat_map(|mode| address.match_indices(mode));
        let as_required = |(at, mode): (usize, &str)| {
            [&address[..at], "require", &address[at + mode.len()..]].concat().parse().ok()
        };
        words.find_map(as_required).ok_or(error)
    })
}

#[cfg(test)]
mod tests {
    use tokio_postgres::config::SslMode;

    use super::*;

    #[test]
    fn a_verifying_mode_is_taken_however_it_is_written_and_a_password_is_left_alone() {
        for mode in ["sslmode=verify-full", "sslmode = 'verify-full'", "sslmode=verify-ca"] {
            let config = parse(&format!("host=db password='sslmode=verify-full' {mode}")).unwrap();
            assert_eq!(config.get_ssl_mode(), SslMode::Require);
            assert_eq!(config.get_password(), Some(&b"sslmode=verify-full"[..]));
        }
    }

    #[test]
    fn a_host_that_libpq_would_replace_or_fill_in_is_refused() {
        let twice =
            ["host=old host=new", "postgresql://old/db?host=new", "postgresql://a/db?port=1"];
        for address in twice {
            assert!(parse(address).unwrap_err().to_string().contains("twice"), "{address}");
        }
        assert!(parse("postgresql:///db").unwrap_err().to_string().contains("no host"));
        for address in ["host=a,b port=1,2", "postgresql://a,b:2/db", "postgresql:///db?host=/run"]
        {
            parse(address).unwrap();
        }
    }
}
