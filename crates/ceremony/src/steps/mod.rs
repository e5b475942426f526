//! One member's way through the key generation. The mathematics is all `commonware`'s.

use std::fs;
use std::io::ErrorKind;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use commonware_codec::{Decode, DecodeExt, Encode};
use commonware_cryptography::bls12381::dkg::feldman_desmedt::{
    self as dkg, DealerLogSummary, DealerPrivMsg, DealerPubMsg, Failure, PlayerAck, SignedDealerLog,
};
use commonware_cryptography::bls12381::primitives::{sharing::Mode, variant::MinSig};
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_parallel::Sequential;
use commonware_utils::{N3f1, ordered::Set};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use serde::{Deserialize, Serialize};
use tidelog_core::{
    Cluster, Committee, FileError, Hasher, KeyRetention, Membership, Rules, ValidatorId, codec,
};

use super::Remark;
use super::encryption::{self, Encrypted};
use super::exchange::{Contribution, Exchange};
use super::roster::{Application, Enrolled, Roster, SECRETS_FILE, Secrets};
use tidelog_node::config::{Listen, NodeFile, read_secret};
use tidelog_node::found::{NODE_FILE, cannot_write, create_validator, write_file};

/// The dealings that this member approved, kept so that a dealer cannot take one back.
const APPROVED_FILE: &str = "founding.approved";

type Dealer = dkg::Dealer<MinSig, PrivateKey>;
type Player = dkg::Player<MinSig, PrivateKey>;
type Log = dkg::DealerLog<MinSig, PublicKey>;
type Logs = dkg::Logs<MinSig, PublicKey, N3f1>;

#[derive(Serialize, Deserialize)]
struct Dealing {
    commitment: Bytes,
    /// In the order of the roster.
    shares: Vec<Encrypted>,
}

/// For each dealer in the order of the roster, a signature if its share was right.
#[derive(Serialize, Deserialize)]
struct Approvals(Vec<Option<Bytes>>);

#[derive(Serialize, Deserialize)]
struct Transcript(Bytes);

impl Contribution for Dealing {
    const EXTENSION: &str = "dealing";
}

impl Contribution for Approvals {
    const EXTENSION: &str = "approvals";
}

impl Contribution for Transcript {
    const EXTENSION: &str = "transcript";
}

/// The end of the ceremony, for one member.
pub struct Founded {
    /// The cluster. Its committee's id is the fingerprint to compare.
    pub cluster: Cluster,
    /// This member's place in it.
    pub id: ValidatorId,
    /// Its `node.toml`.
    pub config: PathBuf,
}

/// An enrolled member, with the roster that it sees.
pub struct Founder {
    folder: PathBuf,
    secrets: Secrets,
    exchange: Exchange,
    me: usize,
    round: dkg::Info<MinSig, PublicKey>,
    /// What the steps so far have found out about other members.
    pub remarks: Vec<Remark>,
}

impl Founder {
    /// Reads the secrets in `folder` and the members in `exchange`. The files of the members in
    /// `without` are ignored; they stay validators.
    pub fn open(folder: &Path, exchange: &Path, without: Vec<String>) -> Result<Self, FileError> {
        let secrets: Secrets = read_secret(&folder.join(SECRETS_FILE))?;
        let exchange = Exchange::open(exchange.to_owned(), Roster::load(exchange)?, without)?;
        Self::new(folder, secrets, exchange)
    }

    pub(crate) fn new(
        folder: &Path,
        secrets: Secrets,
        exchange: Exchange,
    ) -> Result<Self, FileError> {
        let (members, mine) = (&exchange.roster.members, secrets.member());
        let encryption_key = secrets.encryption.public();
        let me = members.iter().position(|m| m.keys == mine && m.encryption_key == encryption_key);
        let me = me.ok_or_else(|| {
            let problem = "it lacks this member's own .member file, or that was changed";
            FileError::new(&exchange.folder, problem, "put back the file that enrolling wrote")
        })?;
        let all = Set::from_iter_dedup(members.iter().map(|member| member.identity.clone()));
        let (roster, mode) = (&exchange.roster.digest.0, Mode::NonZeroCounter);
        let round =
            dkg::Info::new::<N3f1>(roster, 0, None, mode, dkg::Reveal::V1, all.clone(), all)
                .map_err(|error| failed(&exchange, error))?;
        Ok(Self { folder: folder.to_owned(), secrets, exchange, me, round, remarks: Vec::new() })
    }

    /// What the members have applied for, in the order of their validator ids.
    pub fn applications(&self) -> impl Iterator<Item = &Application> {
        self.members().iter().map(|member| &member.application)
    }

    /// The settings that the cluster will have.
    pub fn rules(&self) -> Rules {
        let lanes = (0..).map(ValidatorId).zip(self.applications().map(|it| it.rates));
        let lane_rates = lanes.filter(|(_, rates)| !rates.is_empty()).collect();
        let roster = &self.exchange.roster;
        let (payers, parties) = (roster.payers.clone(), roster.parties.clone());
        let seconds = self.applications().map(|it| it.key_retention_s).fold(1, u32::max);
        let key_retention = KeyRetention { seconds, ..KeyRetention::default() };
        Rules {
            lane_rates,
            payers,
            parties,
            key_retention,
            ..Rules::for_size(self.members().len())
        }
    }

    /// The second step: deals a share of a fresh secret to each member. Returns the file's path.
    pub fn deal(&self) -> Result<PathBuf, FileError> {
        let (_, commitment, shares) = self.start_dealing()?;
        let encrypt = |(member, share): (&Enrolled, DealerPrivMsg)| {
            encryption::encrypt(&member.encryption_key, &self.context(self.me), &share.encode())
        };
        let shares: Option<_> = self.members().iter().zip(shares).map(encrypt).collect();
        let shares = shares.ok_or_else(|| failed(&self.exchange, "a share cannot be encrypted"))?;
        self.publish(&Dealing { commitment: commitment.encode(), shares })
    }

    /// The third step: approves each dealing whose share fits its commitment. An approval that
    /// this member gave before stands, since the dealer may close with it whatever it has sent since.
    pub fn check(&mut self) -> Result<PathBuf, FileError> {
        let (mut player, mut earlier) = (self.player()?, self.approved()?.into_iter());
        let (mut approvals, mut approved) = (Vec::new(), Vec::new());
        for (dealer, dealing) in self.exchange.collect::<Dealing>()?.into_iter().enumerate() {
            let has_dealt = dealing.is_some();
            let mut candidates = earlier.next().flatten().into_iter().chain(dealing);
            let sound = candidates.find_map(|it| Some((self.judge(&mut player, dealer, &it)?, it)));
            if has_dealt && sound.is_none() {
                self.remark(dealer, "signed a dealing whose share for this member is wrong");
            }
            let (approval, dealing) = sound.unzip();
            approvals.push(approval);
            approved.push(dealing);
        }
        write_file(&self.folder.join(APPROVED_FILE), codec::encode(&approved))?;
        self.publish(&Approvals(approvals))
    }

    /// The fourth step: publishes the approvals of this member's dealing.
    pub fn close(&mut self) -> Result<PathBuf, FileError> {
        let (mut dealer, ..) = self.start_dealing()?;
        for (player, approvals) in self.exchange.collect::<Approvals>()?.into_iter().enumerate() {
            let approval = approvals.and_then(|all| all.0.into_iter().nth(self.me)?);
            let approval = approval.and_then(|bytes| PlayerAck::decode(bytes).ok());
            let identity = self.members()[player].identity.clone();
            if approval.is_none_or(|ack| dealer.receive_player_ack(identity, ack).is_err()) {
                self.remark(player, "did not approve a right share, which is now disclosed");
            }
        }
        self.publish(&Transcript(dealer.finalize::<N3f1>().encode()))
    }

    /// The last step: makes this member's folder a validator, with the cluster file in it.
    /// It can be taken again after a crash.
    pub fn finish(&mut self) -> Result<Founded, FileError> {
        let (coin_key, coin) = self.sum_dealings()?;
        let members = self.members().iter().map(|member| member.keys.clone()).collect();
        let rules = self.rules();
        let committee = Committee::new(Membership { epoch: 0, rules, members, coin_key });
        let committee = Arc::new(committee.map_err(|error| failed(&self.exchange, error))?);
        let (addresses, operators) =
            self.applications().map(|it| (it.addresses.clone(), it.operator.clone())).unzip();
        let cluster = Cluster::new(committee, addresses, operators);

        let id = ValidatorId(self.me as u16);
        let file = NodeFile { cluster: "cluster.toml".into(), ..NodeFile::new(self.listen()) };
        let secrets = self.secrets.with_coin(coin);
        // The members may have agreed on changes in a finished folder's cluster file.
        let config = self.folder.join(NODE_FILE);
        if !config.try_exists().map_err(|error| cannot_write(&config, error))? {
            write_file(&self.folder.join(&file.cluster), cluster.to_toml())?;
        }
        let config = create_validator(&self.folder, &file, &cluster.committee, id, &secrets)?;
        Ok(Founded { cluster, id, config })
    }

    /// The coin's key, and this member's share of it.
    pub(crate) fn sum_dealings(&mut self) -> Result<(Bytes, [u8; 32]), FileError> {
        let mut logs = Logs::new(self.round.clone());
        for (dealer, transcript) in self.exchange.collect::<Transcript>()?.into_iter().enumerate() {
            if let Some(log) = transcript.and_then(|transcript| self.audit(dealer, transcript)) {
                logs.record(self.members()[dealer].identity.clone(), log);
            }
        }
        let outcome =
            self.player_after_check()?.finalize::<N3f1>(&mut rand::rng(), logs, &Sequential);
        let (output, share) = outcome.map_err(|error| failed(&self.exchange, error))?;
        let share = share.private.encode()[..].try_into().expect("a scalar is 32 bytes");
        Ok((output.public().encode(), share))
    }

    /// The same dealing at every call, and an unrelated one for any other roster.
    fn start_dealing(
        &self,
    ) -> Result<(Dealer, DealerPubMsg<MinSig>, Vec<DealerPrivMsg>), FileError> {
        let seed = Hasher::new(b"tidelog/dealing/").bytes(&self.secrets.dealing);
        let rng = ChaCha20Rng::from_seed(seed.digest(&self.exchange.roster.digest).finish().0);
        let (dealer, commitment, shares) =
            Dealer::start::<N3f1>(rng, self.round.clone(), self.secrets.signer(), None)
                .map_err(|error| failed(&self.exchange, error))?;
        Ok((dealer, commitment, shares.into_iter().map(|(_, share)| share).collect()))
    }

    /// This member's approval of `dealing`, if its share opens and fits the commitment.
    fn judge(&self, player: &mut Player, dealer: usize, dealing: &Dealing) -> Option<Bytes> {
        let share = dealing
            .shares
            .get(self.me)?
            .decrypt(&self.secrets.encryption, &self.context(dealer))?;
        let share = DealerPrivMsg::decode(share).ok()?;
        let commitment = DealerPubMsg::decode_cfg(dealing.commitment.clone(), &self.size()).ok()?;
        let identity = self.members().get(dealer)?.identity.clone();
        Some(player.dealer_message::<N3f1>(identity, commitment, share).ok()??.encode())
    }

    /// The dealings that this member has approved, in the order of the roster.
    fn approved(&self) -> Result<Vec<Option<Dealing>>, FileError> {
        let path = self.folder.join(APPROVED_FILE);
        match fs::read(&path) {
            Ok(kept) => codec::decode(&kept).map_err(|_| {
                FileError::new(&path, "it is damaged", "delete it, and take the step `check` again")
            }),
            // A member that missed that step gets all its shares from the transcripts.
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            Err(error) => {
                let remedy = "see to that, and repeat this step";
                Err(FileError::new(&path, format!("cannot read it: {error}"), remedy))
            }
        }
    }

    /// The player as it was at the end of [`Self::check`].
    fn player_after_check(&self) -> Result<Player, FileError> {
        let mut player = self.player()?;
        for (dealer, dealing) in self.approved()?.iter().enumerate() {
            dealing.as_ref().and_then(|dealing| self.judge(&mut player, dealer, dealing));
        }
        Ok(player)
    }

    /// The log in `transcript`, if it is sound. Each is judged alone, because the library names
    /// faults only when too few logs are left.
    fn audit(&mut self, dealer: usize, Transcript(bytes): Transcript) -> Option<Log> {
        let signed = SignedDealerLog::decode_cfg(bytes, &self.size()).ok();
        let checked = signed.and_then(|signed| signed.check(&self.round));
        let Some((identity, log)) =
            checked.filter(|(key, _)| *key == self.members()[dealer].identity)
        else {
            self.remark(dealer, "left out, for signing a malformed transcript");
            return None;
        };
        let DealerLogSummary::Ok { reveals, .. } = log.summary() else {
            self.remark(dealer, "left out, because too few members approved its dealing");
            return None;
        };
        let mut alone = Logs::new(self.round.clone());
        alone.record(identity, log.clone());
        if let Err(Failure::InsufficientLogs { faults, .. }) =
            dkg::observe(&mut rand::rng(), alone, &Sequential)
            && let Some(fault) = faults.values().first()
        {
            self.remark(dealer, format!("left out, for cheating: {fault}"));
            return None;
        }
        let disputed = self.members().iter().filter(|m| reveals.position(&m.identity).is_some());
        let disputed: Vec<_> = disputed.map(Enrolled::name).collect();
        if !disputed.is_empty() {
            self.remark(dealer, format!("was not approved by {}", disputed.join(", ")));
        }
        Some(log)
    }

    fn listen(&self) -> Listen {
        self.members()[self.me].application.listen()
    }

    fn player(&self) -> Result<Player, FileError> {
        let player = Player::new(self.round.clone(), self.secrets.signer());
        player.map_err(|error| failed(&self.exchange, error))
    }

    /// Binds an encrypted share to its dealer, so that no other member can pass it off as its own.
    fn context(&self, dealer: usize) -> [u8; 32] {
        let hasher = Hasher::new(b"tidelog/share/").digest(&self.exchange.roster.digest);
        hasher.number(dealer as u64).finish().0
    }

    fn publish(&self, contribution: &impl Contribution) -> Result<PathBuf, FileError> {
        self.exchange.publish(&self.members()[self.me], &self.secrets.signer(), contribution)
    }

    fn remark(&mut self, member: usize, what: impl Into<String>) {
        self.remarks
            .push(Remark { member: self.members()[member].name().into(), what: what.into() });
    }

    pub(crate) fn members(&self) -> &[Enrolled] {
        &self.exchange.roster.members
    }

    fn size(&self) -> NonZeroU32 {
        NonZeroU32::new(self.members().len() as u32).unwrap_or(NonZeroU32::MIN)
    }
}

fn failed(exchange: &Exchange, error: impl std::fmt::Display) -> FileError {
    let remedy = "start again without the members that were named: in new folders, or for a charter \
                  after all have deleted their `coin-EPOCH` folders";
    FileError::new(&exchange.folder, format!("the ceremony has failed: {error}"), remedy)
}

#[cfg(test)]
mod tests;
