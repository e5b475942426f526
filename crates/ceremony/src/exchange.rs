//! The signed files that members hand each other.
//!
//! A file is an Ed25519 signature and then its body. The signature also covers the kind of file,
//! its format and the roster, so it is good for nothing else.

use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;

use commonware_codec::{DecodeExt, Encode, FixedSize};
use commonware_cryptography::ed25519::{PrivateKey, Signature};
use commonware_cryptography::{Signer, Verifier};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidelog_core::{FileError, codec};

use super::roster::{Enrolled, Roster};
use tidelog_node::found::write_file;

/// The body of one step's file.
pub(super) trait Contribution: Serialize + DeserializeOwned {
    const EXTENSION: &str;
}

pub(super) struct Exchange {
    pub folder: PathBuf,
    pub roster: Roster,
    /// The members whose files the operator has given up on.
    without: Vec<String>,
}

impl Exchange {
    pub fn open(folder: PathBuf, roster: Roster, without: Vec<String>) -> Result<Self, FileError> {
        let is_member = |name: &String| roster.members.iter().any(|member| member.name() == name);
        if let Some(stranger) = without.iter().find(|name| !is_member(name)) {
            let problem = format!("it has no member named {stranger}");
            return Err(FileError::new(&folder, problem, "correct --without"));
        }
        Ok(Self { folder, roster, without })
    }

    pub fn publish<C: Contribution>(
        &self,
        author: &Enrolled,
        key: &PrivateKey,
        contribution: &C,
    ) -> Result<PathBuf, FileError> {
        let (path, body) = (self.path::<C>(author), codec::encode(contribution));
        write_file(&path, [key.sign(&self.namespace::<C>(), &body).encode(), body].concat())?;
        Ok(path)
    }

    /// Every member's contribution, in the order of the roster, with `None` for those given up on.
    /// Fails, naming each of them, if any other is missing or not that member's.
    pub fn collect<C: Contribution>(&self) -> Result<Vec<Option<C>>, FileError> {
        let (mut contributions, mut lacking) = (Vec::new(), String::new());
        for member in &self.roster.members {
            match (!self.without.iter().any(|name| name == member.name()))
                .then(|| self.read(member))
                .transpose()
            {
                Ok(contribution) => contributions.push(contribution),
                Err(why) => lacking += &format!("\n  {}.{} {why}", member.name(), C::EXTENSION),
            }
        }
        let remedy = "get those files, and see that all members hold the same .member files or charter; or \
                      agree with the others to go on --without NAME";
        match lacking.is_empty() {
            true => Ok(contributions),
            false => {
                Err(FileError::new(&self.folder, format!("it is incomplete:{lacking}"), remedy))
            }
        }
    }

    fn read<C: Contribution>(&self, author: &Enrolled) -> Result<C, &'static str> {
        let bytes = fs::read(self.path::<C>(author)).map_err(|error| match error.kind() {
            ErrorKind::NotFound => "is missing",
            _ => "cannot be read here",
        })?;
        let (signature, body) = bytes.split_at_checked(Signature::SIZE).ok_or("is cut short")?;
        let is_signed = Signature::decode(signature.to_vec()).is_ok_and(|signature| {
            author.identity.verify(&self.namespace::<C>(), body, &signature)
        });
        if !is_signed {
            return Err("is damaged, forged, or made for another list of members");
        }
        codec::decode(body).map_err(|_| "is signed by its author, but malformed")
    }

    fn path<C: Contribution>(&self, author: &Enrolled) -> PathBuf {
        self.folder.join(format!("{}.{}", author.name(), C::EXTENSION))
    }

    fn namespace<C: Contribution>(&self) -> Vec<u8> {
        format!("tidelog/ceremony/1/{}/{}", C::EXTENSION, self.roster.digest).into_bytes()
    }
}
