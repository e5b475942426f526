//! What `--payer-key` names: a file, or a key in an HSM.

use std::cell::RefCell;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use tidelog_ceremony::DeviceSigner;
use tidelog_hsm::{KeyUri, Token};

pub enum PayerKeyChoice {
    File(PathBuf),
    Device(KeyUri),
}

impl PayerKeyChoice {
    /// The argument is parsed here, since the parser of the command line would quote it.
    pub fn parse(argument: &Path) -> Result<Self> {
        Ok(match argument.to_str().filter(|it| it.starts_with(KeyUri::SCHEME)) {
            Some(uri) => Self::Device(uri.parse()?),
            None => Self::File(argument.into()),
        })
    }
}

/// Calls `enrol` with the keys that `uris` name.
pub fn with_devices<T>(uris: &[PathBuf], enrol: impl FnOnce(&[DeviceSigner]) -> T) -> Result<T> {
    let mut keys = Vec::new();
    for uri in uris {
        let PayerKeyChoice::Device(uri) = PayerKeyChoice::parse(uri)? else {
            bail!("--payer-key is no pkcs11: URI\nremedy: leave it out to get a key in a file");
        };
        let mut token = Token::new(uri, None)?;
        let public = token.public().context("the HSM does not give the key")?;
        ensure!(
            keys.iter().all(|(known, _)| *known != public),
            "two of --payer-key name one key\nremedy: give each account its own"
        );
        let token = RefCell::new(token);
        let sign = move |message: &[u8]| {
            token.borrow_mut().sign(message).map_err(|why| format!("the HSM has not signed: {why}"))
        };
        keys.push((public, sign));
    }
    Ok(enrol(&Vec::from_iter(
        keys.iter().map(|(public, sign)| DeviceSigner { public: *public, sign }),
    )))
}
