//! Connecting to PostgreSQL, and telling a passing failure from one that needs a person.
//!
//! A server on another machine is reached only over TLS, with its certificate and its name verified,
//! unless the address says `sslmode=disable`. There is no mode that encrypts without verifying.

use std::error::Error as _;
use std::future::poll_fn;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{env, fs, io};

use anyhow::{Context, Result, anyhow, ensure};
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, RootCertStore};
use tokio_postgres::config::{Host, LoadBalanceHosts, SslMode, TargetSessionAttrs};
use tokio_postgres::error::SqlState;
use tokio_postgres::{AsyncMessage, Client, Config};
use tokio_postgres_rustls::MakeRustlsConnect;

/// After this long, each side gives up on a machine that does not answer.
const SILENCE: Duration = Duration::from_secs(30);

/// A database, and the credentials for it.
#[derive(Clone)]
pub struct Database {
    /// As `postgresql://USER@HOST/NAME`, or as `host=… dbname=…`. It may name several hosts.
    pub address: String,
    /// Whether other users of the machine cannot see the address. Only then may it hold a password.
    pub is_private: bool,
    /// A file that holds the password. Without one, `PGPASSWORD` is used.
    pub password_file: Option<PathBuf>,
    /// The PEM certificates by which the server is trusted, instead of the system's.
    pub ca: Option<PathBuf>,
    /// A PEM file that holds the certificate and the key to show the server.
    pub identity: Option<PathBuf>,
    /// The flag that gave the address. Remedies name it, and those that begin with it.
    pub flag: &'static str,
    /// What the server lists the connection as.
    pub application: &'static str,
}

impl Database {
    /// Reads the files anew each time, so that a password or a certificate can change in between.
    pub async fn connect(&self) -> Result<Client> {
        let mut config = self.config()?;
        let tls = self.tls(config.get_ssl_mode())?;
        // The library's own limit does not cover a server that takes the connection and then hangs. With
        // the hosts in a random order, such a one does not stand before the others at every attempt.
        let each = config.get_connect_timeout().copied().unwrap_or(SILENCE / 6);
        config.connect_timeout(each).load_balance_hosts(LoadBalanceHosts::Random);
        let connected = tokio::time::timeout(2 * each, config.connect(tls)).await;
        let (client, mut connection) = connected.map_err(io::Error::from)??;
        // Once this ends, the client's calls fail, also the one that is under way.
        tokio::spawn(async move {
            while let Some(Ok(message)) = poll_fn(|cx| connection.poll_message(cx)).await
                && !is_unreplicated_commit(&message)
            {}
        });
        // A client that is cut off in a transaction would otherwise block its successor for hours.
        let (seconds, third) = (SILENCE.as_secs(), SILENCE.as_secs() / 3);
        let settings = format!(
            "SET idle_in_transaction_session_timeout = '{seconds}s'; SET tcp_user_timeout = '{seconds}s';
             SET tcp_keepalives_idle = {third}; SET tcp_keepalives_interval = {third};
             SET default_transaction_isolation = 'read committed'; SET client_min_messages = warning"
        );
        client.batch_execute(&settings).await?;
        Ok(client)
    }

    fn config(&self) -> Result<Config> {
        // The library has no name for what we always do.
        let address = self.address.replace("sslmode=verify-full", "sslmode=require");
        let mut config: Config = address.parse().map_err(|error| {
            anyhow!(
                "cannot understand the database's address: {:#}\n\
                 remedy: write postgresql://USER@HOST/NAME, and name certificates with {}-ca",
                anyhow::Error::from(error),
                self.flag
            )
        })?;
        ensure!(
            config.get_password().is_none() || self.is_private,
            "the database's password is on the command line, where every user can see it\n\
             remedy: put it in a file, and name that with {}-password-file",
            self.flag
        );
        if let Some(path) = &self.password_file {
            config.password(read(path)?.trim_end_matches(['\r', '\n']));
        } else if let (None, Ok(password)) = (config.get_password(), env::var("PGPASSWORD")) {
            config.password(password);
        }
        if config.get_ssl_mode() == SslMode::Prefer {
            let wanted = self.ca.is_some() || self.identity.is_some();
            config.ssl_mode(if needs_tls(&config, wanted) {
                SslMode::Require
            } else {
                SslMode::Disable
            });
        }
        if config.get_application_name().is_none() {
            config.application_name(self.application);
        }
        // Of several hosts, that finds the primary.
        config.target_session_attrs(TargetSessionAttrs::ReadWrite);
        config
            .tcp_user_timeout(SILENCE)
            .keepalives_idle(SILENCE / 3)
            .keepalives_interval(SILENCE / 3);
        Ok(config)
    }

    fn tls(&self, mode: SslMode) -> Result<MakeRustlsConnect> {
        let mut roots = RootCertStore::empty();
        if let Some(path) = &self.ca {
            roots.add_parsable_certificates(certificates(path, &read(path)?)?);
        } else if mode != SslMode::Disable {
            roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        }
        let builder = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots);
        let Some(path) = &self.identity else {
            return Ok(MakeRustlsConnect::new(builder.with_no_client_auth()));
        };
        let pem = read(path)?;
        let key = PrivateKeyDer::from_pem_slice(pem.as_bytes())
            .with_context(|| format!("{} holds no key in PEM", path.display()))?;
        Ok(MakeRustlsConnect::new(builder.with_client_auth_cert(certificates(path, &pem)?, key)?))
    }
}

/// Whether the server warns that it has stopped waiting for its standby, as it does when that wait is
/// cancelled. It then reports the commit as a success, although a failover would undo it.
fn is_unreplicated_commit(message: &AsyncMessage) -> bool {
    matches!(message, AsyncMessage::Notice(it) if it.routine() == Some("SyncRepWaitForLSN"))
}

/// A Unix socket never has TLS, and loopback only if it is `wanted`.
fn needs_tls(config: &Config, wanted: bool) -> bool {
    let remote = |host: &Host| match host {
        Host::Tcp(name) => {
            wanted || name != "localhost" && !name.parse().is_ok_and(|it: IpAddr| it.is_loopback())
        }
        Host::Unix(_) => false,
    };
    config.get_hosts().iter().any(remote)
        || config.get_hostaddrs().iter().any(|it| wanted || !it.is_loopback())
}

fn read(path: &Path) -> Result<String> {
    // As text, so that `is_passing` does not take it for a failure of the network.
    fs::read_to_string(path).map_err(|error| anyhow!("cannot read {}: {error}", path.display()))
}

fn certificates(path: &Path, pem: &str) -> Result<Vec<CertificateDer<'static>>> {
    let found: Vec<_> = CertificateDer::pem_slice_iter(pem.as_bytes()).flatten().collect();
    ensure!(!found.is_empty(), "{} holds no certificate in PEM", path.display());
    Ok(found)
}

/// Whether `error` is of a database that is unreachable, restarting, overloaded, full or no longer primary.
pub fn is_passing(error: &anyhow::Error) -> bool {
    // TLS reports a bad certificate as invalid data.
    let of_network = |error: &io::Error| error.kind() != io::ErrorKind::InvalidData;
    let Some(error) = error.downcast_ref::<tokio_postgres::Error>() else {
        return error.downcast_ref().is_some_and(of_network);
    };
    let Some(state) = error.code() else {
        return error.is_closed()
            || error.source().and_then(|it| it.downcast_ref()).is_some_and(of_network);
    };
    let others = [
        SqlState::READ_ONLY_SQL_TRANSACTION,
        SqlState::IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
        SqlState::LOCK_NOT_AVAILABLE,
    ];
    // The classes of connections, rollbacks, resources, operators' interventions and system errors.
    ["08", "40", "53", "57", "58"].iter().any(|class| state.code().starts_with(class))
        || others.contains(state)
}
