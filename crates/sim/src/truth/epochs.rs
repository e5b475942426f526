//! The epochs that have really begun, with their keys. A run fails if
//!
//! - two validators enter one epoch with different first blocks (rule H5);
//! - an epoch ends elsewhere, or with another charter, than its first ordered charter says (H4);
//! - an honest validator speaks in an instance outside its epoch, so that two committees could decide one block.

use std::collections::BTreeMap;

use tidelog_core::{
    Ack, BlockNumber, Digest, Epoch, FullBlock, Header, Statement, ValidatorId, Verifier,
};

use crate::keys::Keys;

pub(crate) struct Epochs {
    begun: Vec<Begun>,
    /// The first charter in each block that has one.
    charters: BTreeMap<BlockNumber, Digest>,
}

struct Begun {
    first: FullBlock,
    keys: Keys,
}

impl Epochs {
    pub(super) fn new(founders: &Keys) -> Self {
        let first = FullBlock::genesis(founders.verifier.thresholds());
        Self { begun: vec![Begun { first, keys: founders.clone() }], charters: BTreeMap::new() }
    }

    /// Those of the newest epoch, if `epoch` has not begun.
    pub fn keys(&self, epoch: u64) -> &Keys {
        &self.begun[(epoch as usize).min(self.begun.len() - 1)].keys
    }

    pub fn of_block(&self, number: BlockNumber) -> &Keys {
        &self.begun[self.begun.partition_point(|it| it.first.block.number <= number) - 1].keys
    }

    pub fn of_acks(&self, acks: &[Ack]) -> &dyn Verifier {
        &*self.keys(acks.first().map_or(0, |ack| ack.epoch)).verifier
    }

    /// The only committee that may have signed a header or voted on `statement`.
    pub(super) fn of_statement(&self, statement: &Statement) -> &dyn Verifier {
        let keys = match *statement {
            Statement::Header(tip) | Statement::Batch { tip, .. } => {
                self.keys(tip.generation.epoch())
            }
            Statement::Lock(ballot) | Statement::Commit(ballot) => self.of_block(ballot.instance),
            Statement::ViewChange { instance, .. } => self.of_block(instance),
            _ => unreachable!("{statement:?} belongs to no one epoch"),
        };
        &*keys.verifier
    }

    /// The opening of the generation of `header`.
    pub(super) fn opening(&self, header: &Header) -> Header {
        let first = &self.begun[header.generation.epoch() as usize].first;
        Header::opening_after(first.block.parent, header.lane, header.generation)
    }

    pub(super) fn is_first(&self, full: &FullBlock) -> bool {
        self.begun.iter().any(|it| it.first == *full)
    }

    pub(super) fn on_block(&mut self, full: &FullBlock) {
        let charter = full.headers.iter().find_map(Header::charter);
        self.charters.extend(charter.map(|it| (full.block.number, it)));
    }

    /// The number of the next epoch's first block, and its charter, once `epoch` has ordered one.
    fn end(&self, epoch: u64) -> Option<(BlockNumber, Digest)> {
        let Begun { first, keys } = &self.begun[epoch as usize];
        let (number, charter) = self.charters.range(first.block.number..).next()?;
        Some((number.plus(keys.verifier.rules().window.into()), *charter))
    }

    /// Checks an epoch that somebody is in, and says whether it is new.
    pub fn on_entered(&mut self, epoch: &Epoch, keys: &Keys) -> bool {
        let first = FullBlock::clone(&epoch.first_block);
        if let Some(known) = self.begun.get(epoch.number() as usize) {
            assert_eq!(known.first, first, "one handover: {epoch:?} has begun twice");
            return false;
        }
        let end = self.end(epoch.number() - 1);
        assert_eq!(end, Some((first.block.number, first.block.cut)), "one handover: {epoch:?}");
        self.begun.push(Begun { first, keys: keys.clone() });
        true
    }

    pub(super) fn check_instance(&self, who: ValidatorId, epoch: u64, instance: BlockNumber) {
        let is_inside = self.begun[epoch as usize].first.block.number < instance
            && self.end(epoch).is_none_or(|(next, _)| instance < next);
        assert!(
            is_inside,
            "validator {who} speaks in instance {instance}, outside its epoch {epoch}"
        );
    }
}
