//! The rules of the map, free of I/O: events go in, and a [`Delta`] comes out.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use lg_types::cluster::{
    ClusterMap, Command, Heir, Member, NodeInfo, NodePlan, NodeState, PlacementEdit, TabletInfo, Timeline,
};
use lg_types::release::{Release, Version};
use lg_types::{BootId, Epoch, HashMap, Key, KeyRange, NodeId, TableId, TabletId};

use crate::delta::{Delta, Edit};
use crate::placement::{MIN_NODES, Ring};

/// Scans change the map no more often than this, and a takeover leaps no further than for a tablet's own ceiling.
const SCAN_CEILING_LEAD: Duration = Duration::from_secs(1);

const REMEMBERED_DROPS: usize = 4096;
/// What an empty tablet weighs, so that counts even out too.
pub const EMPTY_BYTES: u64 = 4 << 20;
/// An owner is crowded with this many tablets more than twice the average.
const CROWD: usize = 32;
/// The most tablets of dead owners that a node takes for being in their group.
const INHERITED_IN_GROUP: usize = 16;

fn serving_state(plan: NodePlan) -> NodeState {
    if plan == NodePlan::Stay { NodeState::Up } else { NodeState::Draining }
}

pub struct Planner {
    /// The committed map with `edits` applied.
    map: ClusterMap,
    edits: Vec<Edit>,
    tablets: HashMap<TabletId, Arc<TabletInfo>>,
    owned: HashMap<NodeId, BTreeSet<TabletId>>,
    /// Built on demand, since a thousand nodes may join in one delta.
    ring: Option<Ring>,
    full_disks: BTreeSet<NodeId>,
    /// What each owner last reported of all its tablets.
    owned_bytes: HashMap<NodeId, u64>,
    /// The tables dropped since the map's version was `remembers_from`, each with the version that this made.
    /// A late copy of the command that created one must not bring it back.
    dropped: VecDeque<(u64, TableId)>,
    remembers_from: u64,
    rng: fastrand::Rng,
}

impl Planner {
    pub fn new(map: ClusterMap, seed: u64) -> Planner {
        let mut planner = Planner {
            map: map.clone(),
            edits: Vec::new(),
            tablets: HashMap::default(),
            owned: HashMap::default(),
            ring: None,
            full_disks: BTreeSet::new(),
            owned_bytes: HashMap::default(),
            dropped: VecDeque::new(),
            remembers_from: map.version,
            rng: fastrand::Rng::with_seed(seed),
        };
        map.tablets().for_each(|tablet| planner.index(tablet));
        planner
    }

    pub fn map(&self) -> &ClusterMap {
        &self.map
    }

    pub fn ring(&mut self) -> &Ring {
        self.ring.get_or_insert_with(|| Ring::new(&self.map).with_full_disks(self.full_disks.clone()))
    }

    pub fn set_full_disks(&mut self, nodes: BTreeSet<NodeId>) {
        (self.full_disks, self.ring) = (nodes, None);
    }

    pub fn set_owned_bytes(&mut self, node: NodeId, bytes: u64) {
        self.owned_bytes.insert(node, bytes);
    }

    pub fn tablet(&self, id: TabletId) -> Option<&Arc<TabletInfo>> {
        self.tablets.get(&id)
    }

    /// Ends a batch of events. If its delta does not commit, the planner must be thrown away.
    pub fn finish(&mut self) -> Delta {
        if self.edits.iter().any(|edit| matches!(edit, Edit::Node(_))) {
            self.rehome();
            self.recall_leavers();
        }
        let delta = Delta { base: self.map.version, edits: std::mem::take(&mut self.edits), era: None };
        self.map.version = delta.version();
        delta
    }

    pub fn command(&mut self, command: Command) {
        match command {
            Command::CreateTable { table, seen } => {
                if seen >= self.remembers_from && self.dropped.iter().all(|(_, dropped)| *dropped != table) {
                    self.create_table(table);
                }
            }
            Command::DropTable { table } => {
                let Some(tablets) = self.map.tables.get(&table).cloned() else { return };
                tablets.values().for_each(|tablet| self.unindex(tablet.id));
                self.edit(Edit::DropTable(table));
                self.dropped.push_back((self.map.version + 1, table));
                if self.dropped.len() > REMEMBERED_DROPS {
                    (self.remembers_from, _) = self.dropped.pop_front().expect("it is not empty");
                }
            }
            Command::Open { tablet, log, .. } => {
                if let Some(tablet) = self.current(tablet, log.epoch).filter(|tablet| !tablet.is_open()) {
                    self.put(TabletInfo { log: Some(log), ..tablet });
                }
            }
            Command::Reassign { tablet, epoch, to, .. } => {
                let Some(tablet) = self.current(tablet, epoch) else { return };
                let wanted = to.and_then(|to| self.map.nodes.get(&to)).filter(|to| to.state == NodeState::Up);
                let owner = wanted.map(|node| node.member()).or_else(|| self.successor(&tablet));
                self.assign(owner.unwrap_or(tablet.owner), tablet);
            }
            Command::Skip(leap) => {
                let skipped = self.change_timeline(|timeline| timeline.skip(leap));
                for (node, until) in self.map.placement.maintenance.clone() {
                    self.place(PlacementEdit::Maintenance(node, Some(until.plus(skipped))));
                }
            }
            Command::Archive(note) => self.change_timeline(|timeline| timeline.archive = note),
            Command::CoverScan(at) => {
                if self.map.active >= ClusterMap::SCAN_CEILING_SINCE && self.map.scan_ceiling < at {
                    self.edit(Edit::ScanCeiling(at.plus(SCAN_CEILING_LEAD)));
                }
            }
            Command::Recut { old, cuts, new, .. } => drop(self.recut(&old, &cuts, new)),
        }
    }

    fn recut(&mut self, old: &[(TabletId, Epoch)], cuts: &[Key], new: Vec<Heir>) -> Option<()> {
        let open = |&(id, epoch): &(_, _)| self.current(id, epoch).filter(TabletInfo::is_open);
        let old: Vec<TabletInfo> = old.iter().map(open).collect::<Option<_>>()?;
        let (first, last) = (old.first()?, old.last()?);
        let ranges = KeyRange { start: first.range.start.clone(), end: last.range.end.clone() }.cut(cuts);
        let adjoins = |a: &TabletInfo, b: &TabletInfo| {
            (a.table, a.owner, a.range.end.as_ref()) == (b.table, b.owner, Some(&b.range.start))
        };
        let unused: BTreeSet<_> =
            new.iter().map(|heir| heir.id).filter(|id| self.tablet(*id).is_none()).collect();
        if !old.is_sorted_by(adjoins) || ranges.iter().any(KeyRange::is_empty) || unused.len() != ranges.len()
        {
            return None;
        }
        let mut move_to = (cuts.len() == 1).then(|| self.relief_for(first.owner.node)).flatten();
        old.iter().for_each(|tablet| self.unindex(tablet.id));
        for (Heir { id, log }, range) in new.into_iter().zip(ranges) {
            self.put(TabletInfo {
                id,
                range,
                epoch: log.epoch,
                log: Some(log),
                move_to: move_to.take(),
                ..first.clone()
            });
        }
        Some(())
    }

    /// Where a crowded owner sends one half of a split. A large load is halved again and again, faster than balancing
    /// could move the pieces, but a half that is due to move is split no further until it has.
    fn relief_for(&mut self, owner: NodeId) -> Option<NodeId> {
        if self.owned_by(owner) <= CROWD {
            return None;
        }
        let up = self.nodes_up();
        if up.len() < MIN_NODES || self.owned_by(owner) <= 2 * self.tablets.len() / up.len() + CROWD {
            return None;
        }
        // Halves that are on their way are not counted, so the emptiest of all would get every one.
        let drawn = self.rng.choose_multiple(up.into_iter().filter(|node| *node != owner), 2);
        self.least_busy(drawn.into_iter()).map(|member| member.node)
    }

    fn nodes_up(&self) -> Vec<NodeId> {
        self.map.nodes.values().filter(|node| node.state == NodeState::Up).map(|node| node.id).collect()
    }

    /// A node has started, or has come back from being thought down. One that was lost or removed comes back
    /// only to give up its shards.
    pub fn join(&mut self, mut node: NodeInfo) {
        if self.map.is_live(node.member()) && self.map.nodes[&node.id].peer_addr == node.peer_addr {
            return;
        }
        let plan =
            |known: &Arc<NodeInfo>| if known.state.is_written_off() { NodePlan::Leave } else { known.plan };
        node.plan = self.map.nodes.get(&node.id).map_or(NodePlan::Stay, plan);
        node.state = serving_state(node.plan);
        self.edit(Edit::Node(Arc::new(node)));
    }

    /// Gives a node that never joined an entry, so that it can be removed like any other.
    pub fn add_absent(&mut self, id: NodeId, peer_addr: String) {
        let (boot, state, plan) = (BootId(0), NodeState::Down, NodePlan::Stay);
        let (machine, sql_addr, http_addr) = Default::default();
        self.edit(Edit::Node(Arc::new(NodeInfo {
            id,
            boot,
            state,
            machine,
            peer_addr,
            sql_addr,
            http_addr,
            plan,
        })));
    }

    /// Changes a node that has not been removed.
    pub fn update_node(&mut self, id: NodeId, change: impl FnOnce(&mut NodeInfo)) {
        let Some(old) = self.map.nodes.get(&id).filter(|node| node.state != NodeState::Removed) else {
            return;
        };
        let mut new = NodeInfo::clone(old);
        change(&mut new);
        if new != **old {
            self.edit(Edit::Node(Arc::new(new)));
        }
    }

    pub fn set_state(&mut self, id: NodeId, state: NodeState) {
        self.update_node(id, |node| node.state = state);
    }

    pub fn set_plan(&mut self, id: NodeId, plan: NodePlan) {
        self.update_node(id, |node| {
            node.plan = plan;
            match node.state {
                NodeState::Up | NodeState::Draining => node.state = serving_state(plan),
                state if state.is_set_aside() && plan != NodePlan::Stay => node.state = NodeState::Draining,
                NodeState::Lost if plan != NodePlan::Leave => node.state = NodeState::Down,
                _ => {}
            }
        });
    }

    pub fn set_release(&mut self, id: NodeId, release: Release) {
        if self.map.releases.get(&id) != Some(&release) {
            self.edit(Edit::Release(id, release));
        }
    }

    pub fn set_zone(&mut self, id: NodeId, zone: Option<String>) {
        if self.map.zone(id) != zone.as_deref() {
            self.edit(Edit::Zone(id, zone));
            self.edit(Edit::Node(self.map.nodes[&id].clone()));
        }
    }

    /// Raises the active version, unless it is there already.
    pub fn activate(&mut self, version: Version) {
        if version > self.map.active {
            self.edit(Edit::Activate(version));
        }
    }

    /// For a cluster that has skipped a release. Its nodes cannot write its version, but keep its meanings.
    pub fn skip_to(&mut self, version: Version) {
        let finalized = self.map.finalized();
        self.activate(version);
        if self.map.active >= ClusterMap::HELD_BACK_SINCE {
            self.edit(Edit::HeldBack(Some(finalized)));
        }
    }

    pub fn finalize(&mut self, version: Version) {
        self.activate(version);
        if self.map.held_back.is_some() {
            self.edit(Edit::HeldBack(None));
        }
    }

    pub fn change_timeline<T>(&mut self, change: impl FnOnce(&mut Timeline) -> T) -> T {
        let mut timeline = Timeline::clone(&self.map.timeline);
        let outcome = change(&mut timeline);
        if self.map.active >= Timeline::SINCE && timeline != *self.map.timeline {
            self.edit(Edit::Timeline(Arc::new(timeline)));
        }
        outcome
    }

    pub fn place(&mut self, edit: PlacementEdit) {
        self.edit(Edit::Placement(edit));
    }

    pub fn set_voters(&mut self, voters: Vec<NodeId>) {
        if self.map.voters != voters {
            self.edit(Edit::Voters(voters));
        }
    }

    /// Takes a tablet from its owner without waiting, and gives it to any other node of its group.
    pub fn evict(&mut self, tablet: TabletId) {
        let Some(tablet) = self.tablet(tablet).map(|tablet| TabletInfo::clone(tablet)) else { return };
        // At random: the least busy node may be one that cannot reach the group either.
        let mut others = tablet.group[1..].to_vec();
        self.rng.shuffle(&mut others);
        if let Some(owner) = others.into_iter().find_map(|node| self.least_busy([node].into_iter())) {
            self.assign(owner, tablet);
        }
    }

    pub fn owned_by(&self, node: NodeId) -> usize {
        self.owned.get(&node).map_or(0, BTreeSet::len)
    }

    /// Asks the owner to hand a tablet over when it is ready to.
    pub fn request_move(&mut self, tablet: TabletId, move_to: Option<NodeId>) {
        if let Some(tablet) = self.tablet(tablet).filter(|tablet| tablet.move_to != move_to) {
            self.put(TabletInfo { move_to, ..TabletInfo::clone(tablet) });
        }
    }

    fn create_table(&mut self, table: TableId) {
        if self.map.tables.contains_key(&table) || self.ring().len() < MIN_NODES {
            return;
        }
        let Some(owner) = self.lightest() else { return };
        let (id, group) = (TabletId(self.rng.u64(..)), self.ring().group(owner.node));
        let range = KeyRange::default();
        self.put(TabletInfo { id, table, range, epoch: Epoch(1), owner, group, log: None, move_to: None });
    }

    /// A node that is being removed may take shards again. A new entry voids any proof that it has none.
    fn recall_leavers(&mut self) {
        let map = self.map.clone();
        for node in map.nodes.values().filter(|node| node.plan == NodePlan::Leave && map.takes_shards(node)) {
            self.edit(Edit::Node(Arc::new(NodeInfo::clone(node))));
        }
    }

    /// Gives a new epoch to each tablet that cannot go on in its present one.
    fn rehome(&mut self) {
        let live = |map: &ClusterMap, group: &[NodeId]| {
            group.iter().filter(|node| map.nodes[*node].state.is_live()).count()
        };
        let (mut inherited, mut all_in_turn) =
            (HashMap::<NodeId, usize>::default(), self.nodes_up().into_iter().cycle());
        for tablet in self.map.clone().tablets() {
            let node = self.map.nodes[&tablet.owner.node].clone();
            let owner = if !node.state.is_live() {
                // Heirs take turns, so that no one link carries all the logs. Balancing can follow. The group must also
                // serve all those logs, so the whole cluster shares the opening of many.
                let taken = |node: &NodeId| inherited.get(node).copied().unwrap_or(0);
                let up = |node: &&NodeId| self.map.nodes[*node].state == NodeState::Up;
                let fewest = tablet.group.iter().filter(up).map(taken).min();
                let due = tablet.group.iter().copied().filter(|node| Some(taken(node)) == fewest);
                let heir = if fewest >= Some(INHERITED_IN_GROUP) {
                    all_in_turn.next().map(|node| self.map.nodes[&node].member())
                } else {
                    self.least_busy(due).or_else(|| self.successor(tablet))
                };
                heir.inspect(|heir| *inherited.entry(heir.node).or_default() += 1)
            } else if node.boot != tablet.owner.boot {
                Some(node.member())
            } else if !tablet.is_open() && live(&self.map, &tablet.group) < MIN_NODES {
                let fresh = self.ring().group(node.id);
                (live(&self.map, &fresh) >= MIN_NODES).then_some(tablet.owner)
            } else {
                None
            };
            if let Some(owner) = owner {
                self.assign(owner, TabletInfo::clone(tablet));
            }
        }
    }

    /// A member of the old group if possible, as it already holds shards and has connections to the rest.
    fn successor(&self, tablet: &TabletInfo) -> Option<Member> {
        let others = tablet.group.iter().copied().filter(|node| *node != tablet.owner.node);
        self.least_busy(others).or_else(|| self.least_busy(self.map.nodes.keys().copied()))
    }

    /// By the balancer's measure, or it would move a new table at once: the node with fewest tablets has the largest.
    /// Bytes count in steps too small to cause a move, so that nodes with small tables take turns.
    fn lightest(&self) -> Option<Member> {
        let bytes = |node| self.owned_bytes.get(&node).copied().unwrap_or(0);
        let steps = |node| (self.owned_by(node) as u64 * EMPTY_BYTES + bytes(node)) / (EMPTY_BYTES / 4);
        let up = self.map.nodes.values().filter(|node| node.state == NodeState::Up);
        up.min_by_key(|node| steps(node.id)).map(|node| node.member())
    }

    fn least_busy(&self, among: impl Iterator<Item = NodeId>) -> Option<Member> {
        let up = among.map(|node| &self.map.nodes[&node]).filter(|node| node.state == NodeState::Up);
        up.min_by_key(|node| self.owned_by(node.id)).map(|node| node.member())
    }

    fn assign(&mut self, owner: Member, tablet: TabletInfo) {
        let group = self.ring().group(owner.node);
        self.put(TabletInfo { epoch: Epoch(tablet.epoch.0 + 1), owner, group, move_to: None, ..tablet });
    }

    fn current(&self, id: TabletId, epoch: Epoch) -> Option<TabletInfo> {
        self.tablet(id).filter(|tablet| tablet.epoch == epoch).map(|tablet| TabletInfo::clone(tablet))
    }

    fn put(&mut self, tablet: TabletInfo) {
        let tablet = Arc::new(tablet);
        self.unindex(tablet.id);
        self.index(&tablet);
        self.edit(Edit::Tablet(tablet));
    }

    fn edit(&mut self, edit: Edit) {
        if let Edit::Node(_) = edit {
            self.ring = None;
        }
        edit.apply(&mut self.map);
        self.edits.push(edit);
    }

    fn index(&mut self, tablet: &Arc<TabletInfo>) {
        self.tablets.insert(tablet.id, tablet.clone());
        self.owned.entry(tablet.owner.node).or_default().insert(tablet.id);
    }

    fn unindex(&mut self, id: TabletId) {
        if let Some(tablet) = self.tablets.remove(&id) {
            self.owned.entry(tablet.owner.node).or_default().remove(&id);
        }
    }
}
