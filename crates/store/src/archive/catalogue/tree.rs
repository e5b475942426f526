//! The set of all entries, as a tree of volumes and pages.
//!
//! What is still growing lies in the root itself. So the root is the only object that is ever
//! replaced, and adding a pack leaves no outdated page behind. Only [`Tree::close_full`] writes
//! to the archive. After an error a tree is half changed, so changes are made to a clone.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidelog_core::Slot;

use super::{
    entry::Entry,
    nodes::{Link, Node, Nodes},
};
use crate::{
    Result,
    archive::name::{FOLDER_SLOTS, PackPath, Section, VOLUME_SLOTS},
    disk::folder_of,
    format::Draft,
};

/// A page is closed at about this size. The open one is uploaded with every root.
const PAGE_BYTES: u64 = 48_000;
/// How many volumes of batches and chunks stay open, beside two of each other section. Repairs go
/// to old volumes while new packs go to the newest.
const OPEN_VOLUMES: usize = 4;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Tree {
    /// A volume that has got more packs after it was closed is here more than once.
    closed: Vec<Link>,
    /// The one that was added to last comes last.
    open: Vec<OpenVolume>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct OpenVolume {
    section: Section,
    number: u64,
    pages: Vec<Link>,
    entries: Vec<Entry>,
}

impl OpenVolume {
    /// Closes each page that is full, and the last one too if it `is_ending`.
    fn close_pages(&mut self, nodes: &Nodes, is_ending: bool) -> Result<()> {
        let (entries, mut bytes) = (std::mem::take(&mut self.entries), 0);
        let count = entries.len();
        for (index, entry) in entries.into_iter().enumerate() {
            bytes += Draft::size_of(&entry);
            self.entries.push(entry);
            if bytes >= PAGE_BYTES || is_ending && index + 1 == count {
                // Repairs and new packs come mixed. A page with both would span all slots between
                // them, and each read of one of those would fetch it.
                let mut page = std::mem::take(&mut self.entries);
                for _ in (0..2).filter(|_| !is_ending || index + 1 < count) {
                    self.entries.extend(split_off_far(&mut page));
                }
                self.pages.push(nodes.put(self.section, Node::Page(page))?);
                bytes = self.entries.iter().map(Draft::size_of).sum();
            }
        }
        Ok(())
    }
}

/// If most of what `entries` span is one hole, takes out those on its lighter side.
fn split_off_far(entries: &mut Vec<Entry>) -> Vec<Entry> {
    let mut firsts = Vec::from_iter(entries.iter().map(|it| it.name().first.0));
    firsts.sort_unstable();
    let Some((hole, from)) = firsts.windows(2).map(|it| (it[1] - it[0], it[1])).max() else {
        return Vec::new();
    };
    if hole < FOLDER_SLOTS || 2 * hole < firsts[firsts.len() - 1] - firsts[0] {
        return Vec::new();
    }
    let is_later = |it: &Entry| it.name().first.0 >= from;
    let weigh =
        |later| entries.iter().filter(|it| is_later(it) == later).map(Draft::size_of).sum::<u64>();
    let is_later_lighter = weigh(true) < weigh(false);
    entries.extract_if(.., |it| is_later(it) == is_later_lighter).collect()
}

fn overlap(one: &Range<u64>, other: &Range<u64>) -> bool {
    one.start.max(other.start) < one.end.min(other.end)
}

impl Tree {
    fn links(&self) -> impl Iterator<Item = &Link> {
        self.closed.iter().chain(self.open.iter().flat_map(|volume| &volume.pages))
    }

    fn open_entries(&self) -> impl Iterator<Item = &Entry> {
        self.open.iter().flat_map(|volume| &volume.entries)
    }

    /// From the first slot to behind the last, for each link and entry in the root.
    pub fn spans(&self, section: Section) -> impl Iterator<Item = Range<u64>> {
        let links = self.links().filter(move |it| it.section == section);
        let entries = self.open_entries().filter(move |it| it.section() == section);
        links.map(|it| it.span.clone()).chain(entries.map(|it| it.name().slots()))
    }

    pub fn is_empty(&self) -> bool {
        self.closed.is_empty() && self.open.is_empty()
    }

    pub fn bytes(&self) -> u64 {
        let sizes = self.links().map(|it| it.bytes).chain(self.open_entries().map(|it| it.bytes));
        sizes.fold(0, u64::saturating_add)
    }

    /// The closed pages that may have packs of `slots`.
    fn pages(&self, nodes: &Nodes, section: Section, slots: &Range<u64>) -> Result<Vec<Link>> {
        let matters = |it: &&Link| it.section == section && overlap(&it.span, slots);
        let open = self.open.iter().flat_map(|volume| &volume.pages);
        let mut found = Vec::from_iter(open.filter(matters).cloned());
        for volume in self.closed.iter().filter(matters) {
            if let Node::Volume(pages) = &*nodes.get(volume)? {
                found.extend(pages.iter().filter(matters).cloned());
            }
        }
        Ok(found)
    }

    /// The entries whose names span any of `slots`, in the order of their names.
    pub fn find(&self, nodes: &Nodes, section: Section, slots: &Range<u64>) -> Result<Vec<Entry>> {
        let matters = |it: &&Entry| it.section() == section && overlap(&it.name().slots(), slots);
        let mut found = Vec::from_iter(self.open_entries().filter(matters).cloned());
        for page in self.pages(nodes, section, slots)? {
            if let Node::Page(entries) = &*nodes.get(&page)? {
                found.extend(entries.iter().filter(matters).cloned());
            }
        }
        found.sort_by_key(|it| it.path);
        Ok(found)
    }

    /// The highest slot below `end` with which a pack ends.
    pub fn last_below(&self, nodes: &Nodes, section: Section, end: Slot) -> Result<Option<Slot>> {
        let last_of = |entry: &Entry| {
            Some(entry.name().last).filter(|last| entry.section() == section && *last < end)
        };
        let matters = |it: &&Link| it.section == section && it.span.start < end.0;
        let mut last = self.open_entries().filter_map(last_of).max();
        let mut links = Vec::from_iter(self.links().filter(matters).cloned());
        loop {
            links.retain(|it| last.is_none_or(|last| last.next().0 < it.span.end.min(end.0)));
            let Some(newest) = (0..links.len()).max_by_key(|at| links[*at].span.end) else {
                return Ok(last);
            };
            match &*nodes.get(&links.swap_remove(newest))? {
                Node::Volume(pages) => links.extend(pages.iter().filter(matters).cloned()),
                Node::Page(entries) => last = last.max(entries.iter().filter_map(last_of).max()),
            }
        }
    }

    /// The entry of the pack at `path`.
    pub fn get(&self, nodes: &Nodes, path: PackPath) -> Result<Option<Entry>> {
        let found = self.find(nodes, path.section, &(path.name.last.0..path.name.slots().end))?;
        Ok(found.into_iter().find(|it| it.path == path))
    }

    /// Adds `entry`, whose pack has none yet.
    pub fn push(&mut self, entry: Entry) {
        let volume = entry.name().first.0 / VOLUME_SLOTS;
        self.reopen(entry.section(), volume).entries.push(entry);
    }

    fn reopen(&mut self, section: Section, number: u64) -> &mut OpenVolume {
        let is_it = |it: &mut OpenVolume| (it.section, it.number) == (section, number);
        let empty = OpenVolume { section, number, pages: Vec::new(), entries: Vec::new() };
        let volume = self.open.extract_if(.., is_it).last().unwrap_or(empty);
        let index = self.open.len();
        self.open.push(volume);
        &mut self.open[index]
    }

    /// Takes out the entry of the pack at `path`. If it was in a closed page, the rest of that
    /// page is open again.
    pub fn strike(&mut self, nodes: &Nodes, path: PackPath) -> Result<()> {
        for page in self.pages(nodes, path.section, &path.name.slots())? {
            if let Node::Page(entries) = &*nodes.get(&page)?
                && entries.iter().any(|it| it.path == path)
            {
                self.remove(nodes, &page.path())?;
                entries.iter().for_each(|it| self.push(it.clone()));
            }
        }
        self.open.iter_mut().for_each(|volume| volume.entries.retain(|it| it.path != path));
        self.drop_empty_volumes();
        Ok(())
    }

    fn drop_empty_volumes(&mut self) {
        self.open.retain(|volume| !volume.pages.is_empty() || !volume.entries.is_empty());
    }

    /// Takes out the node at `path`, and returns its link if it was there.
    pub fn remove(&mut self, nodes: &Nodes, path: &str) -> Result<Option<Link>> {
        let take = |links: &mut Vec<Link>| links.extract_if(.., |it| it.path() == path).last();
        let open = self.open.iter_mut().map(|volume| &mut volume.pages);
        let mut removed = open.chain([&mut self.closed]).find_map(take);
        let is_of_that_volume = |it: &&Link| folder_of(&it.path()) == folder_of(path);
        let mut volumes = Vec::from_iter(self.closed.iter().filter(is_of_that_volume).cloned());
        while removed.is_none()
            && let Some(volume) = volumes.pop()
        {
            let node = nodes.get_unless_lost(&volume)?;
            let Some(Node::Volume(pages)) = node.as_deref() else { continue };
            let mut pages = pages.clone();
            removed = take(&mut pages);
            if removed.is_some() {
                self.closed.retain(|it| *it != volume);
                self.reopen(volume.section, volume.volume()).pages.extend(pages);
            }
        }
        self.drop_empty_volumes();
        Ok(removed)
    }

    /// Moves the full pages and the idle volumes out of the root, into objects of their own.
    pub fn close_full(&mut self, nodes: &Nodes) -> Result<()> {
        let group = |it: &OpenVolume| it.section.max(Section::Log) as usize;
        let mut later = [0; Section::ALL.len()];
        self.open.iter().for_each(|it| later[group(it)] += 1);
        let is_idle = |volume: &mut OpenVolume| {
            later[group(volume)] -= 1;
            later[group(volume)] >= if volume.section > Section::Log { 2 } else { OPEN_VOLUMES }
        };
        for mut volume in Vec::from_iter(self.open.extract_if(.., is_idle)) {
            volume.close_pages(nodes, true)?;
            self.closed.push(nodes.put(volume.section, Node::Volume(volume.pages))?);
        }
        self.open.iter_mut().try_for_each(|volume| volume.close_pages(nodes, false))
    }

    /// Adds the entries that only `other` has, and returns those of its links that lead nowhere.
    /// Nodes that both have are not read, so the work grows only with the difference.
    pub fn absorb(&mut self, nodes: &Nodes, other: &Self) -> Result<Vec<Link>> {
        let (mut entries, mut lost) = (Vec::from_iter(other.open_entries().cloned()), Vec::new());
        let mut links = Vec::from_iter(other.links().cloned());
        while let Some(link) = links.pop() {
            if self.has_link(nodes, &link)? {
                continue;
            }
            match nodes.get_unless_lost(&link)?.as_deref() {
                Some(Node::Volume(pages)) => links.extend_from_slice(pages),
                Some(Node::Page(page)) => entries.extend_from_slice(page),
                None => lost.push(link),
            }
        }
        // In this order each page is fetched once.
        entries.sort_by_key(|it| it.path);
        for entry in entries {
            if self.get(nodes, entry.path)?.is_none() {
                self.push(entry);
            }
        }
        Ok(lost)
    }

    fn has_link(&self, nodes: &Nodes, link: &Link) -> Result<bool> {
        Ok(self.links().any(|it| it == link)
            || self.pages(nodes, link.section, &link.span)?.contains(link))
    }
}
