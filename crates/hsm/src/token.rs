//! The calls to the module. Each can block for as long as the device likes.
//!
//! After any failure the module is shut down and started again, since only that makes some of them
//! find a device that has come back. A PIN that the device has refused is not tried again until
//! its file is rewritten, because a few wrong tries lock a token. A note keeps that across restarts,
//! and a token's last try is never spent.

use std::fs;
use std::path::PathBuf;

use cryptoki::context::{CInitializeArgs, CInitializeFlags, Function, Pkcs11};
use cryptoki::error::{Error, RvError};
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle};
use cryptoki::session::{Session, UserType};
use cryptoki::slot::Slot;
use cryptoki::types::AuthPin;
use ed25519_dalek::VerifyingKey;
use tidelog_core::{PayerPublicKey, Signature, read_secret_text};
use tidelog_files::{PRIVATE, create_unsynced_folders, write_file};

use crate::uri::KeyUri;

/// Why a token has not signed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct TokenError(pub(crate) String);

impl From<Error> for TokenError {
    fn from(error: Error) -> Self {
        Self(match error {
            Error::Pkcs11(code, function) => format!("C_{function:?} has failed with {code:?}"),
            other => other.to_string(),
        })
    }
}

/// One key of one token. It logs in when it is first needed, and again after each failure.
pub struct Token {
    uri: KeyUri,
    module: Pkcs11,
    login: Option<Login>,
    /// The key that it first found. No other signs in its place.
    public: Option<VerifyingKey>,
    /// When the PIN's file was written, and for which token, if the device has refused what that holds.
    refused_pin: Option<String>,
    /// The file that holds the same.
    note: Option<PathBuf>,
}

struct Login {
    session: Session,
    key: ObjectHandle,
    public: VerifyingKey,
}

impl Token {
    /// Loads the module, and checks that the PIN can be read. It needs no device. The file `note`
    /// tells it and its successors of a PIN that was refused.
    pub fn new(uri: KeyUri, note: Option<PathBuf>) -> Result<Self, TokenError> {
        read_pin(&uri)?;
        let module = Pkcs11::new(&uri.module).map_err(|error| {
            TokenError(format!(
                "cannot load the PKCS#11 module: {error}\n\
                 remedy: give `module-path` the library of the HSM's maker"
            ))
        })?;
        let refused_pin = note.as_ref().and_then(|it| fs::read_to_string(it).ok());
        Ok(Self { uri, module, login: None, public: None, refused_pin, note })
    }

    /// The public half of the key.
    pub fn public(&mut self) -> Result<PayerPublicKey, TokenError> {
        self.with_login(|login| Ok(PayerPublicKey(login.public.to_bytes())))
    }

    /// The key's signature on `message`, by pure Ed25519. It has been verified strictly.
    pub fn sign(&mut self, message: &[u8]) -> Result<Signature, TokenError> {
        self.with_login(|Login { session, key, public }| {
            let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
            let bytes = session.sign(&mechanism, *key, message)?;
            let signature = ed25519_dalek::Signature::from_slice(&bytes).ok();
            let signature = signature.filter(|it| public.verify_strict(message, it).is_ok());
            let is_false = || TokenError("it has made a signature that does not hold".into());
            signature.map(|it| Signature(it.to_bytes())).ok_or_else(is_false)
        })
    }

    /// A device that was restarted has only lost the session, so a failure on an old one is not final.
    fn with_login<T>(
        &mut self,
        work: impl Fn(&Login) -> Result<T, TokenError>,
    ) -> Result<T, TokenError> {
        if let Some(Ok(done)) = self.login.as_ref().map(&work) {
            return Ok(done);
        }
        self.login = None;
        let login = self.log_in()?;
        work(self.login.insert(login))
    }

    fn log_in(&mut self) -> Result<Login, TokenError> {
        let written = self.uri.pin_file.metadata().and_then(|it| it.modified()).ok();
        let written = format!("{written:?} {:?} {:?}", self.uri.module, self.uri.token);
        let refused = || {
            let why = "it has refused the PIN, which is tried again once the file of `pin-source` \
                       is rewritten";
            TokenError(why.into())
        };
        if self.refused_pin.as_ref() == Some(&written) {
            return Err(refused());
        }
        let pin = read_pin(&self.uri)?;
        // This fails if the module has not been started yet.
        _ = self.module.clone().finalize();
        match self.module.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK)) {
            Ok(()) | Err(Error::Pkcs11(RvError::CryptokiAlreadyInitialized, _)) => {}
            Err(other) => return Err(other.into()),
        }
        let slot = self.slot()?;
        if self.module.get_token_info(slot)?.user_pin_final_try() {
            let why = "one more wrong PIN would lock it, so none is tried; log in once with its \
                       maker's tools";
            return Err(TokenError(why.into()));
        }
        // That also closes all sessions, including those that a device has lost.
        let session = self.module.open_ro_session_no_drop(slot)?;
        match session.login(UserType::User, Some(&pin)) {
            Ok(()) | Err(Error::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => {}
            Err(Error::Pkcs11(
                RvError::PinIncorrect | RvError::PinInvalid | RvError::PinLenRange,
                Function::Login,
            )) => {
                self.note_refusal(written);
                return Err(refused());
            }
            Err(other) => return Err(other.into()),
        }
        let key = self.find(&session, ObjectClass::PRIVATE_KEY, "private")?;
        let public = self.find(&session, ObjectClass::PUBLIC_KEY, "public")?;
        let public = match session.get_attributes(public, &[AttributeType::EcPoint])?.first() {
            Some(Attribute::EcPoint(point)) => parse_point(point),
            _ => None,
        };
        let public = public.ok_or(TokenError("the key is not of Ed25519".into()))?;
        if *self.public.get_or_insert(public) != public {
            let why = "the URI now names another key; put the former back, or restart the gateway";
            return Err(TokenError(why.into()));
        }
        Ok(Login { session, key, public })
    }

    fn note_refusal(&mut self, written: String) {
        let write = |note: &PathBuf| {
            note.parent().map_or(Ok(()), |it| create_unsynced_folders(it, 0o700))?;
            write_file(note, written.as_bytes(), PRIVATE)
        };
        if let Some(Err(error)) = self.note.as_ref().map(write) {
            tracing::warn!(
                "cannot note that the PIN was refused, so a restart tries it again: {error}"
            );
        }
        self.refused_pin = Some(written);
    }

    fn slot(&self) -> Result<Slot, TokenError> {
        let mut failure = None;
        let is_named = |slot: &Slot| {
            let info = self.module.get_token_info(*slot).map_err(|error| failure = Some(error));
            info.is_ok_and(|it| {
                let names = [it.label(), it.serial_number(), it.manufacturer_id(), it.model()];
                let mut pairs = self.uri.token.iter().zip(names);
                it.token_initialized()
                    && pairs.all(|(wanted, name)| wanted.iter().all(|it| it == name.as_bytes()))
            })
        };
        let found =
            Vec::from_iter(self.module.get_slots_with_token()?.into_iter().filter(is_named));
        match failure {
            Some(error) if found.is_empty() => Err(error.into()),
            _ => only(found, "token"),
        }
    }

    fn find(
        &self,
        session: &Session,
        class: ObjectClass,
        half: &str,
    ) -> Result<ObjectHandle, TokenError> {
        let mut template = vec![Attribute::Class(class), Attribute::KeyType(KeyType::EC_EDWARDS)];
        template.extend(self.uri.label.clone().map(Attribute::Label));
        template.extend(self.uri.id.clone().map(Attribute::Id));
        only(session.find_objects(&template)?, &format!("{half} Ed25519 key"))
    }
}

fn only<T: Copy>(found: Vec<T>, what: &str) -> Result<T, TokenError> {
    match found[..] {
        [one] => Ok(one),
        [] => Err(TokenError(format!("it has no {what} that fits the URI"))),
        _ => Err(TokenError(format!("it has more than one {what} that fits the URI"))),
    }
}

/// Modules give the 32 bytes either bare, or as an octet string in DER.
fn parse_point(point: &[u8]) -> Option<VerifyingKey> {
    let wrapped = point.strip_prefix(&[4, 32]).filter(|it| it.len() == 32);
    VerifyingKey::try_from(wrapped.unwrap_or(point)).ok()
}

/// No error quotes the path, since the PIN may have been given in its place.
fn read_pin(uri: &KeyUri) -> Result<AuthPin, TokenError> {
    let text = read_secret_text(&uri.pin_file).map_err(|error| {
        TokenError(format!(
            "the file of `pin-source` is of no use: {}\n\
             remedy: put the PIN in a file with mode 600, and give `pin-source` its path",
            error.problem
        ))
    })?;
    match text.trim_end_matches(['\r', '\n']) {
        "" => Err(TokenError("the file of `pin-source` is empty".into())),
        pin => Ok(AuthPin::from(pin)),
    }
}
