//! The set of all entries, as a tree of days and pages.
//!
//! What is still growing lies in the root itself. So the root is the only object that is ever
//! replaced, and adding a pack leaves no outdated page behind.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{
    entry::Entry,
    nodes::{Link, Node, Nodes},
};
use crate::{Result, archive::name::Section, disk::folder_of};

/// A page is closed at so many packs. The open one is uploaded with every root.
const PAGE_PACKS: usize = 512;
/// It is closed earlier if its packs have so many runs of slots.
const PAGE_RUNS: usize = 16_384;
/// How many days can be open. Repairs go to old days while new packs go to the newest.
const OPEN_DAYS: usize = 4;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Tree {
    /// A day that has got more packs after it was closed is here more than once.
    closed: Vec<Link>,
    /// The one that was added to last comes last.
    open: Vec<OpenDay>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct OpenDay {
    section: Section,
    day: u32,
    pages: Vec<Link>,
    entries: Vec<Entry>,
}

impl OpenDay {
    fn close_page(&mut self, nodes: &Nodes) -> Result<()> {
        if !self.entries.is_empty() {
            let page = Node::Page(std::mem::take(&mut self.entries));
            self.pages.push(nodes.put(self.section, self.day, page)?);
        }
        Ok(())
    }
}

/// After an error a tree is half changed, so changes are made to a clone.
impl Tree {
    fn links(&self) -> impl Iterator<Item = &Link> {
        self.closed.iter().chain(self.open.iter().flat_map(|day| &day.pages))
    }

    fn open_entries(&self) -> impl Iterator<Item = &Entry> {
        self.open.iter().flat_map(|day| &day.entries)
    }

    pub fn bytes(&self) -> u64 {
        self.links().map(|it| it.bytes).chain(self.open_entries().map(|it| it.bytes)).sum()
    }

    /// The entries that have any of `slots`.
    pub fn find(&self, nodes: &Nodes, section: Section, slots: &Range<u64>) -> Result<Vec<Entry>> {
        let has_any = |it: &&Entry| it.label.section == section && it.label.slots.overlaps(slots);
        let may_have_any = |it: &&Link| {
            it.section == section && it.span.start < slots.end && slots.start < it.span.end
        };
        let mut found = Vec::from_iter(self.open_entries().filter(has_any).cloned());
        let mut links = Vec::from_iter(self.links().filter(may_have_any).cloned());
        while let Some(link) = links.pop() {
            match &*nodes.get(&link)? {
                Node::Day(pages) => links.extend(pages.iter().filter(may_have_any).cloned()),
                Node::Page(entries) => found.extend(entries.iter().filter(has_any).cloned()),
            }
        }
        Ok(found)
    }

    /// Adds `entry`, and says whether it is new.
    pub fn insert(&mut self, nodes: &Nodes, entry: Entry) -> Result<bool> {
        let (section, day, end) =
            (entry.label.section, entry.label.day, entry.label.slots.span().end);
        if self.find(nodes, section, &(end - 1..end))?.contains(&entry) {
            return Ok(false);
        }
        let mut open = self.take_open(section, day);
        open.entries.push(entry);
        let runs: usize = open.entries.iter().map(|it| it.label.slots.runs()).sum();
        if open.entries.len() >= PAGE_PACKS || runs >= PAGE_RUNS {
            open.close_page(nodes)?;
        }
        self.put_open(nodes, open).map(|()| true)
    }

    fn take_open(&mut self, section: Section, day: u32) -> OpenDay {
        match self.open.iter().position(|it| (it.section, it.day) == (section, day)) {
            Some(index) => self.open.remove(index),
            None => OpenDay { section, day, pages: Vec::new(), entries: Vec::new() },
        }
    }

    fn put_open(&mut self, nodes: &Nodes, day: OpenDay) -> Result<()> {
        self.open.push(day);
        if self.open.len() > OPEN_DAYS {
            let mut idle = self.open.remove(0);
            idle.close_page(nodes)?;
            self.closed.push(nodes.put(idle.section, idle.day, Node::Day(idle.pages))?);
        }
        Ok(())
    }

    /// The entries of `other` that this may lack, and the links of `other` that lead nowhere.
    /// Nodes that both have are not read, so the work grows only with the difference.
    pub fn beyond(&self, nodes: &Nodes, other: &Self) -> Result<(Vec<Entry>, Vec<Link>)> {
        let (mut entries, mut lost) = (Vec::from_iter(other.open_entries().cloned()), Vec::new());
        let mut links = Vec::from_iter(other.links().cloned());
        while let Some(link) = links.pop() {
            if self.has_link(nodes, &link)? {
                continue;
            }
            match nodes.get_unless_lost(&link)?.as_deref() {
                Some(Node::Day(pages)) => links.extend_from_slice(pages),
                Some(Node::Page(page)) => entries.extend_from_slice(page),
                None => lost.push(link),
            }
        }
        // Entries of many days in turn would close a day each.
        entries.sort_by_key(|it| (it.label.section, it.label.day));
        Ok((entries, lost))
    }

    fn has_link(&self, nodes: &Nodes, link: &Link) -> Result<bool> {
        if self.links().any(|it| it == link) {
            return Ok(true);
        }
        for day in self.closed.iter().filter(|it| (it.section, it.day) == (link.section, link.day))
        {
            if matches!(&*nodes.get(day)?, Node::Day(pages) if pages.contains(link)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Takes out the node at `path`, and returns its link if it was there.
    pub fn remove(&mut self, nodes: &Nodes, path: &str) -> Result<Option<Link>> {
        let take = |links: &mut Vec<Link>| links.extract_if(.., |it| it.path() == path).last();
        let in_root =
            self.open.iter_mut().map(|day| &mut day.pages).chain([&mut self.closed]).find_map(take);
        if in_root.is_some() {
            self.open.retain(|day| !day.pages.is_empty() || !day.entries.is_empty());
            return Ok(in_root);
        }
        let is_of_that_day = |day: &Link| folder_of(&day.path()) == folder_of(path);
        for day in Vec::from_iter(self.closed.iter().filter(|it| is_of_that_day(it)).cloned()) {
            let node = nodes.get_unless_lost(&day)?;
            let Some(Node::Day(pages)) = node.as_deref() else { continue };
            let mut pages = pages.clone();
            let Some(page) = take(&mut pages) else { continue };
            self.closed.retain(|it| *it != day);
            if !pages.is_empty() {
                self.closed.push(nodes.put(day.section, day.day, Node::Day(pages))?);
            }
            return Ok(Some(page));
        }
        Ok(None)
    }
}
