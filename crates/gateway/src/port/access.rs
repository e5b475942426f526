//! Reads the files that say who may use the port, and its certificate.
//!
//! Whoever may use the port can pay in the firm's name. So it is either on loopback, or has both TLS and
//! credentials. The flags alone decide that, so no reload can open it to all.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::Deserialize;
use tidelog_core::{Digest, FileError, read_credential, read_toml};
use tidelog_listener::{Access, Credential, Credentials, Entry, Tls};

use super::role::Rights;
use crate::Error;
use crate::rights::Right;

/// An application's open requests and streams. One that pays over HTTP/1 has a connection for each.
const REQUESTS: usize = 4096;
const HOW_TO_LIST: &str = "give --applications a file with an `[[application]]` table for each, which has \
    `name`, `rights`, and `token_sha256` or `certificate_sha256`; docs/gateway.md has an example";

/// Where applications reach the gateway, and how they are known. A reload reads the files again.
#[derive(Clone)]
pub struct Listen {
    /// The address. With port 0 the kernel chooses one.
    pub address: SocketAddr,
    /// The certificate chain and its key, for TLS.
    pub identity: Option<PathBuf>,
    /// A token that has all rights.
    pub token_file: Option<PathBuf>,
    /// The list of applications, with the credential and the rights of each.
    pub applications: Option<PathBuf>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct List {
    #[serde(default)]
    application: Vec<Application>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Application {
    name: String,
    token_sha256: Option<Digest>,
    certificate_sha256: Option<Digest>,
    rights: Vec<Right>,
    requests: Option<u16>,
}

impl Listen {
    pub(crate) fn load(&self) -> Result<Access<Rights>, Error> {
        let is_open = self.token_file.is_none() && self.applications.is_none();
        if !self.address.ip().is_loopback() && (self.identity.is_none() || is_open) {
            return Err(Error::Exposed(self.address));
        }
        let to_get_tls = "restart the gateway with --listen-identity";
        let mut credentials = Credentials::new(self.identity.is_none().then_some(to_get_tls));
        let mut clients = Vec::from_iter(is_open.then(|| with_all_rights(Credential::None)));
        if let Some(path) = &self.token_file {
            let token = Digest::of(read(path, "--listen-token-file")?.trim().as_bytes());
            let credential = credentials.add(Some(token), None).map_err(|_| Error::EmptyToken)?;
            clients.push(with_all_rights(credential));
        }
        if let Some(path) = &self.applications {
            clients.extend(listed(path, &mut credentials)?);
        }
        let pem = self.identity.as_ref().map(|path| read(path, "--listen-identity")).transpose()?;
        let tls = pem.map(|pem| Tls::new(pem.as_bytes(), pem.as_bytes(), &clients)).transpose();
        Ok(Access { tls: tls.map_err(|error| Error::Tls(error.to_string()))?, clients })
    }
}

fn with_all_rights(credential: Credential) -> Entry<Rights> {
    Entry { name: "applications".into(), credential, requests: REQUESTS, role: Rights::all() }
}

fn listed(path: &Path, credentials: &mut Credentials) -> Result<Vec<Entry<Rights>>, FileError> {
    let list: List = read_toml(path, HOW_TO_LIST)
        .map_err(|error| FileError::new(path, error.problem, HOW_TO_LIST))?;
    if list.application.is_empty() {
        tracing::warn!("{} lists no application, and so admits nobody", path.display());
    }
    let entry = |Application { name, token_sha256, certificate_sha256, rights, requests }| {
        let wrong = |problem, remedy| {
            FileError::new(path, format!("application \"{name}\" {problem}"), remedy)
        };
        let credential = credentials.add(token_sha256, certificate_sha256);
        let credential = credential.map_err(|bad| wrong(bad.problem, bad.remedy))?;
        match requests.map_or(REQUESTS, usize::from) {
            0 => Err(wrong("may have 0 `requests`", "raise that, or take its rights away")),
            requests => Ok(Entry { name, credential, requests, role: Rights::new(rights) }),
        }
    };
    list.application.into_iter().map(entry).collect()
}

fn read(path: &Path, flag: &str) -> Result<String, FileError> {
    read_credential(path).map_err(|error| {
        let remedy = format!("check {flag}, and that the gateway's user may read the file");
        // A secret may have been given in the place of its path.
        FileError::new(Path::new(flag), format!("cannot read its file: {error}"), remedy)
    })
}
