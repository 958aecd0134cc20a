//! What becomes of the rows of one table whose parents have been deleted or given other keys.
//!
//! All are found before any is written. Each then meets the actions and checks that concern it, in their turns.

use std::collections::BTreeMap;
use std::sync::Arc;

use lg_catalog::{KeyAction, Oid};
use lg_query::plan::{RowLock, Triggers};
use lg_types::{HashSet, Key, Result};
use lg_value::{Coercion, Expr, Value, key};

use super::{Duty, Event, Link, Noted, Turn, Wave, key_in};
use crate::driver::Executor;
use crate::program::Writing;
use crate::run::{Arguments, Edit, Values};
use crate::system::Vocabulary;

/// A duty, with what its foreign key does about it.
struct Rule<'a> {
    duty: &'a Duty,
    link: Link,
    action: KeyAction,
    /// For `SET DEFAULT`, those of its [`Rule::columns`].
    defaults: Vec<Expr>,
}

/// A leased row.
struct Child {
    key: Key,
    row: Values,
    /// What it was before any action, once it has met one.
    saved: Option<Values>,
    /// That of the last parent that it has met.
    turn: Option<Turn>,
    /// The foreign keys whose values a cascade has changed, each with the wave of that parent. Any parent that gave those
    /// values up by then is another one, since parents may trade keys.
    followed: Vec<(Oid, usize)>,
}

impl Rule<'_> {
    fn only_checks(&self) -> bool {
        matches!(self.action, KeyAction::NoAction | KeyAction::Restrict)
    }

    fn deletes(&self) -> bool {
        (self.duty.event, self.action) == (Event::ParentDeleted, KeyAction::Cascade)
    }

    fn noted_for(&self, child: &Child) -> Result<Option<&Noted>> {
        let Duty { keys, event, .. } = self.duty;
        Ok(match event {
            Event::ChildWritten => keys
                .get(&key_in(&child.row, &self.link.key.columns))
                .filter(|own| key::encode(&own.new) == child.key),
            _ => keys.get(&self.link.reference_in(&child.row)?),
        })
    }

    fn only_respells(&self, parent: &Noted) -> bool {
        self.action == KeyAction::Cascade && key::encode(&parent.new) == key::encode(&parent.values)
    }

    fn changes_child_keys(&self) -> bool {
        let referable = self.link.child.referable_columns();
        let changes = |place: usize| {
            self.action != KeyAction::Cascade
                || self.duty.keys.values().any(|parent| parent.new.get(place) != parent.values.get(place))
        };
        self.columns().iter().enumerate().any(|(place, at)| referable.contains(at) && changes(place))
    }

    /// Those that it sets.
    fn columns(&self) -> &[usize] {
        let key = &self.link.key;
        let is_listed = self.duty.event == Event::ParentDeleted && !key.set_columns.is_empty();
        if is_listed { &key.set_columns } else { &key.columns }
    }
}

impl Child {
    fn next_parent<'a>(&self, rules: &'a [Rule]) -> Result<Option<(&'a Rule<'a>, &'a Noted)>> {
        let mut next: Option<(&Rule, &Noted)> = None;
        for rule in rules {
            if let Some(parent) = rule.noted_for(self)?
                && Some(parent.turn) > self.turn
                && !self.followed.iter().any(|&(key, wave)| key == rule.link.key.oid && parent.wave <= wave)
                && next.is_none_or(|(_, other)| parent.turn < other.turn)
            {
                next = Some((rule, parent));
            }
        }
        Ok(next)
    }
}

impl Executor<'_> {
    /// `duties` have one child table. Returns whether it wrote.
    pub(super) async fn follow_parents(&mut self, duties: &[&Duty]) -> Result<bool> {
        let (mut rules, children) = loop {
            let catalog = self.session.catalog();
            let rules = Vec::from_iter(duties.iter().filter_map(|duty| {
                let link = Link::of(&catalog, duty.foreign_key)?;
                Some(Rule { duty, action: link.action_on(duty.event), link, defaults: Vec::new() })
            }));
            match self.lease_for_actions(&rules).await {
                Err(error) if self.outlasts_change(&error, &catalog).await? => {}
                children => break (rules, children?),
            }
        };
        if let Some(rule) = rules.iter().find(|own| !own.only_checks()) {
            let is_brief = Vocabulary::beside(&self.session.catalog()).binds_briefly(&rule.link.child);
            self.session.venue.heavy_if(!is_brief).await;
        }
        let triggers = self.triggers_for(&rules)?;
        let writes = !children.is_empty() || triggers.is_some();
        let settled = match triggers {
            Some(triggers) => Box::pin(self.change_children_firing(&mut rules, children, triggers)).await?,
            None if writes => self.change_children(&mut rules, children, None).await?,
            None => HashSet::default(),
        };
        for rule in &rules {
            if rule.only_checks() && rule.duty.event != Event::ChildWritten {
                self.require_no_children(rule.duty, &settled).await?;
            }
        }
        Ok(writes)
    }

    fn triggers_for(&self, rules: &[Rule<'_>]) -> Result<Option<Arc<Triggers>>> {
        let Some(rule) = rules.first().filter(|own| !own.link.child.triggers.is_empty()) else {
            return Ok(None);
        };
        let acting = |deletes| rules.iter().filter(move |own| !own.only_checks() && own.deletes() == deletes);
        let mut events = vec![lg_catalog::Event::Update, lg_catalog::Event::Delete];
        events.retain(|&event| acting(event == lg_catalog::Event::Delete).next().is_some());
        let sets = |at| acting(false).any(|own| own.columns().contains(&at));
        Vocabulary::beside(&self.session.catalog()).triggers(&rule.link.child, &events, sets)
    }

    /// As in PostgreSQL, an action is the write of its table's owner.
    async fn change_children_firing(
        &mut self,
        rules: &mut [Rule<'_>],
        children: Vec<Child>,
        triggers: Arc<Triggers>,
    ) -> Result<HashSet<Key>> {
        // The write then notices if a trigger has changed one of its rows.
        self.session.txn.hide_writes(triggers.interrupt());
        let outer = self.open_scope_of_action(lg_txn::Table::new(triggers.table.id, triggers.table.version));
        let work = async {
            let owner = &triggers.table.access.owner;
            self.acting_for(owner)?.before_write(&triggers, Some(owner)).await?;
            let settled = self.change_children(rules, children, Some(triggers.clone())).await?;
            self.acting_for(owner)?.after_write(&triggers).await.map(|()| settled)
        };
        let settled = work.await;
        *self.scope() = outer;
        self.session.txn.hide_writes(false);
        settled
    }

    async fn lease_for_actions(&mut self, rules: &[Rule<'_>]) -> Result<Vec<Child>> {
        let (catalog, mut rows) = (self.session.catalog(), BTreeMap::new());
        for rule @ Rule { link, duty, .. } in rules {
            if !rule.only_checks() {
                let lock = if rule.deletes() || rule.changes_child_keys() {
                    RowLock::to_delete(&link.child, &catalog)
                } else {
                    RowLock::TO_WRITE
                };
                let locking = self.locking(lock);
                rows.extend(
                    self.lease_children(link, &duty.keys, locking, HashSet::default(), usize::MAX).await?,
                );
            }
        }
        Ok(rows
            .into_iter()
            .map(|(key, row)| Child { key, row, saved: None, turn: None, followed: Vec::new() })
            .collect())
    }

    /// Returns the keys of those that are left.
    async fn change_children(
        &mut self,
        rules: &mut [Rule<'_>],
        mut children: Vec<Child>,
        triggers: Option<Arc<Triggers>>,
    ) -> Result<HashSet<Key>> {
        let (catalog, table) = (self.session.catalog(), rules[0].link.child.clone());
        for rule in rules.iter_mut().filter(|rule| rule.action == KeyAction::SetDefault) {
            let default = |&at: &usize| Vocabulary::beside(&catalog).default(&table, at);
            rule.defaults = rule.columns().iter().map(default).collect::<Result<_>>()?;
        }
        let writing = Writing { triggers, ..Writing::of(Vocabulary::beside(&catalog), &table)? };
        let arguments = Arguments::new(Vec::new(), self.session.context());
        self.session.venue.heavy_if(Expr::are_slow(writing.exprs())).await;
        self.session.txn.tighten_table_lock(writing.stored.storage()).await?;

        let mut owner = self.acting_for(&table.access.owner)?;
        let (mut outcomes, mut number) = (Vec::new(), 0);
        while !children.is_empty() {
            let (mut edits, mut causes, all) = (Vec::new(), Vec::new(), std::mem::take(&mut children));
            for (rows_left, mut child) in (1..=all.len()).rev().zip(all) {
                let Some((rule, parent)) = owner.next_action(&mut child, rules).await? else {
                    outcomes.extend(
                        child.saved.map(|saved| Edit { old: Some((child.key, saved)), new: Some(child.row) }),
                    );
                    continue;
                };
                let mut new = match rule.deletes() {
                    true => None,
                    false => Some(owner.acted_on(&child.row, rule, parent, &arguments, rows_left).await?),
                };
                if let Some(triggers) = &writing.triggers
                    && !owner.before_row(triggers, Some(&child.row), new.as_deref_mut()).await?
                {
                    children.push(child);
                    continue;
                }
                let is_written = |at| rule.columns().contains(&at);
                new.iter_mut().try_for_each(|row| writing.generate(row, is_written, &arguments.context))?;
                if let Some(triggers) = &writing.triggers {
                    owner.after_row(triggers, Some(&child.row), new.as_deref()).await?;
                }
                causes.push(parent.turn.cause);
                let Child { key, row: old, saved, turn, mut followed } = child;
                let saved = saved.unwrap_or_else(|| old.clone());
                let Some(row) = new else {
                    outcomes.push(Edit { old: Some((key.clone(), saved)), new: None });
                    edits.push(Edit { old: Some((key, old)), new: None });
                    continue;
                };
                owner.check(&writing, &row, &arguments)?;
                for Rule { link, .. } in &*rules {
                    if link.reference_in(&row)? != link.reference_in(&old)? {
                        followed.extend(
                            (rule.action == KeyAction::Cascade).then_some((link.key.oid, parent.wave)),
                        );
                    } else if link.key.oid == rule.link.key.oid
                        && !rule.only_respells(parent)
                        && owner.forbids_children(link, rule.action, parent)
                    {
                        // A default, or a new key that the child's type rounds, may be the very key that has gone.
                        return Err(owner.still_referenced(link, rule.action, &parent.values));
                    }
                }
                edits.push(Edit { old: Some((key.clone(), old)), new: Some(row.clone()) });
                children.push(Child { key, row, saved: Some(saved), turn, followed });
            }
            owner.attempt.duties.wave = Some(Wave { number, causes });
            owner.note_parents(&writing.stored, &edits);
            owner.attempt.duties.note_children(&table, &edits);
            number += 1;
        }
        // An error shows only the keys that the client may read.
        drop(owner);
        // In one batch, so that they may trade keys as their parents did.
        self.write(&writing, &outcomes, &arguments).await?;
        self.attempt.duties.wave = None;
        Ok(outcomes.iter().flat_map(|edit| &edit.new).map(|row| writing.stored.layout.key_of(row)).collect())
    }

    /// Fails if `child` breaks a check that comes before that.
    async fn next_action<'a>(
        &mut self,
        child: &mut Child,
        rules: &'a [Rule<'a>],
    ) -> Result<Option<(&'a Rule<'a>, &'a Noted)>> {
        while let Some((rule, parent)) = child.next_parent(rules)? {
            child.turn = Some(parent.turn);
            if !rule.only_checks() {
                return Ok(Some((rule, parent)));
            } else if rule.duty.event == Event::ChildWritten {
                if self.attempt.duties.takes_parent_later(&rule.link, parent) {
                    continue;
                }
                let keys = [(key::encode(&parent.values), parent.clone())].into_iter().collect();
                Box::pin(self.require_parents(&Duty { keys, ..*rule.duty }, false)).await?;
            } else if self.forbids_children(&rule.link, rule.action, parent) {
                return Err(self.still_referenced(&rule.link, rule.action, &parent.values));
            }
        }
        Ok(None)
    }

    async fn acted_on(
        &mut self,
        old: &[Value],
        rule @ Rule { link, .. }: &Rule<'_>,
        parent: &Noted,
        arguments: &Arguments,
        rows_left: usize,
    ) -> Result<Values> {
        let mut new = old.to_vec();
        for (place, &at) in rule.columns().iter().enumerate() {
            new[at] = match rule.action {
                KeyAction::SetNull => Value::Null,
                KeyAction::SetDefault => {
                    self.evaluate(&rule.defaults[place], arguments.over(&[]), rows_left).await?
                }
                _ => {
                    let (from, to) =
                        (&link.parent.columns[link.key.parent_columns[place]], &link.child.columns[at]);
                    parent.new[place]
                        .clone()
                        .cast(&from.ty, &to.ty, Coercion::Assignment, &arguments.context)?
                        .round_time(to.time_precision)?
                }
            };
        }
        Ok(new)
    }
}
