//! What becomes of the rows of one table whose parents have been deleted or given other keys.
//!
//! All are found before any is written. Each then meets the actions and checks that concern it, in their turns.

use std::collections::BTreeMap;
use std::sync::Arc;

use lg_catalog::{Catalog, KeyAction, Oid};
use lg_query::plan::expr::calls_volatile_routine;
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
    triggers: Option<Arc<Triggers>>,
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

    fn bind_triggers(&mut self, catalog: &Catalog) -> Result<()> {
        if !self.only_checks() && !self.link.child.triggers.is_empty() {
            let event = if self.deletes() { lg_catalog::Event::Delete } else { lg_catalog::Event::Update };
            let sets = |at| self.columns().contains(&at);
            self.triggers = Vocabulary::beside(catalog).triggers(&self.link.child, &[event], sets)?;
        }
        Ok(())
    }

    /// Whether users' code may read the rows that it has written so far.
    fn goes_by_rows(&self) -> bool {
        self.triggers.as_ref().is_some_and(|own| own.go_by_rows())
            || self.defaults.iter().any(calls_volatile_routine)
    }

    /// Whether a parent has taken the key of a later one. Their children's keys would then clash on the way.
    fn trades_keys(&self) -> bool {
        let keys = &self.duty.keys;
        self.duty.event == Event::ParentUpdated
            && self.changes_child_keys()
            && keys
                .values()
                .any(|own| keys.get(&key::encode(&own.new)).is_some_and(|other| other.turn > own.turn))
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
                Some(Rule {
                    duty,
                    action: link.action_on(duty.event),
                    link,
                    defaults: Vec::new(),
                    triggers: None,
                })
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
        rules.iter_mut().try_for_each(|rule| rule.bind_triggers(&self.session.catalog()))?;
        let fires = rules.iter().any(|rule| rule.triggers.is_some());
        let writes = !children.is_empty() || fires;
        let settled = match fires {
            true => Box::pin(self.change_children_firing(&mut rules, children)).await?,
            false if writes => self.change_children(&mut rules, children).await?,
            false => HashSet::default(),
        };
        for rule in &rules {
            if rule.only_checks() && rule.duty.event != Event::ChildWritten {
                self.require_no_children(rule.duty, &settled).await?;
            }
        }
        Ok(writes)
    }

    /// As in PostgreSQL, an action is the write of its table's owner.
    async fn change_children_firing(
        &mut self,
        rules: &mut [Rule<'_>],
        children: Vec<Child>,
    ) -> Result<HashSet<Key>> {
        let all = Vec::from_iter(rules.iter().filter_map(|rule| rule.triggers.clone()));
        let (table, owner) = (&all[0].table, &all[0].table.access.owner);
        // The write then notices if a trigger has changed one of its rows.
        self.session.txn.hide_writes(all.iter().any(|own| own.interrupt()));
        let outer = self.open_scope_of_action(lg_txn::Table::new(table.id, table.version));
        let work = async {
            for triggers in &all {
                self.acting_for(owner)?.before_write(triggers, Some(owner)).await?;
            }
            let settled = self.change_children(rules, children).await?;
            for triggers in &all {
                self.acting_for(owner)?.after_write(triggers).await?;
            }
            Ok(settled)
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
        children: Vec<Child>,
    ) -> Result<HashSet<Key>> {
        let (catalog, table) = (self.session.catalog(), rules[0].link.child.clone());
        let may_compute = |own| crate::resolve::check_may_compute(&catalog, &table.access.owner, own);
        for rule in rules.iter().filter(|rule| !children.is_empty() && !rule.only_checks() && !rule.deletes())
        {
            let of_domains = rule
                .columns()
                .iter()
                .flat_map(|&at| crate::resolve::domain_checks(&catalog, &table.columns[at]));
            table.checks.iter().map(|own| &own.condition).chain(of_domains).try_for_each(may_compute)?;
        }
        for rule in rules.iter_mut().filter(|rule| rule.action == KeyAction::SetDefault) {
            for column in rule.columns().iter().map(|&at| &table.columns[at]) {
                let inherited =
                    catalog.domains(column.domain).next().and_then(|own| own.1.value.default.as_ref());
                column.default.as_ref().or(inherited).map_or(Ok(()), may_compute)?;
            }
            let default = |&at: &usize| Vocabulary::beside(&catalog).default(&table, at);
            rule.defaults = rule.columns().iter().map(default).collect::<Result<_>>()?;
        }
        let mut writing = Writing::of(Vocabulary::beside(&catalog), &table)?;
        let arguments = Arguments::new(Vec::new(), self.session.context());
        self.session.venue.heavy_if(Expr::are_slow(writing.exprs())).await;
        self.session.txn.tighten_table_lock(writing.stored.storage()).await?;
        if !rules.iter().any(Rule::goes_by_rows) || rules.iter().any(Rule::trades_keys) {
            return self.change_together(rules, children, &mut writing, &arguments).await;
        }
        let with_turn = |child: Child| Ok((child.next_parent(rules)?.map(|(_, parent)| parent.turn), child));
        let mut in_turn = children.into_iter().map(with_turn).collect::<Result<Vec<_>>>()?;
        in_turn.sort_by_key(|(turn, _)| *turn);
        let mut settled = HashSet::default();
        for (_, child) in in_turn {
            settled
                .extend(Box::pin(self.change_together(rules, vec![child], &mut writing, &arguments)).await?);
        }
        Ok(settled)
    }

    /// Takes `children` through all their actions, and then writes each once.
    async fn change_together(
        &mut self,
        rules: &[Rule<'_>],
        mut children: Vec<Child>,
        writing: &mut Writing,
        arguments: &Arguments,
    ) -> Result<HashSet<Key>> {
        let table = writing.stored.table.clone();
        let mut owner = self.acting_for(&table.access.owner)?;
        let (mut outcomes, mut fired, mut number) = (Vec::new(), Vec::new(), 0);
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
                    false => Some(owner.acted_on(&child.row, rule, parent, arguments, rows_left).await?),
                };
                writing.triggers.clone_from(&rule.triggers);
                let (both, is_named) =
                    ((Some(&child.row[..]), new.as_deref_mut()), |at| rule.columns().contains(&at));
                if !owner.ready_row(writing, both, is_named, arguments).await? {
                    children.push(child);
                    continue;
                }
                fired.extend(rule.triggers.as_ref().map(|own| (own, child.row.clone(), new.clone())));
                causes.push(parent.turn.cause);
                let Child { key, row: old, saved, turn, mut followed } = child;
                let saved = saved.unwrap_or_else(|| old.clone());
                let Some(row) = new else {
                    outcomes.push(Edit { old: Some((key.clone(), saved)), new: None });
                    edits.push(Edit { old: Some((key, old)), new: None });
                    continue;
                };
                owner.check(writing, &row, arguments)?;
                for Rule { link, .. } in rules {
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
        writing.triggers = None;
        self.write(writing, &outcomes, arguments).await?;
        self.attempt.duties.wave = None;
        for (triggers, old, new) in fired {
            self.acting_for(&table.access.owner)?.after_row(triggers, Some(&old), new.as_deref()).await?;
        }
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
