//! Decides where each operator runs, and puts an exchange wherever rows must move.
//!
//! Scans start spread over the workers, and rows stay there for as long as they can. They come to the
//! gateway for a final order or limit, a total, or anything that calls the session.

mod distinct;

use lg_types::{HashMap, shrunk};
use lg_value::{Expr, Type};

use self::distinct::Deduplication;
pub use self::distinct::part_from_lists;
use super::Estimator;
use crate::plan::{Aggregate, Call, Column, JoinKind, Names, Op, Plan, Route, Steering, expr};

/// Every node builds a broadcast table on one thread, and keeps all of it.
const MAX_BROADCAST_BYTES: f64 = 48e6;
/// However few rows a join filter leaves, shuffling them and sending it cost as much as moving this.
const LEAST_SIEVED_BYTES: f64 = 8e6;
/// To copy a stored table this small to every node costs less than the messages of a second exchange.
const TINY_TABLE_BYTES: f64 = 250e3;
/// A hash table's own bytes for each row.
const TABLE_BYTES: f64 = 24.0;
/// Only a probing side's hot keys can be spread out, so a side that has some is the worse one to build.
const HOT_BUILD_PENALTY: f64 = 8.0;
/// How many times more rows one side of a keyless outer join must have, to be the one that probes at any price.
const FAR_LARGER: f64 = 20.0;
/// The gateway sorts fewer rows sooner than every worker could open a stream to it.
const MIN_SPREAD_SORT: f64 = 20_000.0;
/// A sort that keeps only its first rows holds them in a heap, which cannot spill.
const MAX_HEAP_BYTES: f64 = 8e6;
/// A shorter series stays at the gateway, and so in order.
const MIN_SPREAD_SERIES: u64 = 100_000;
/// Each side of a union that keeps its order waits for the one before, so a large one of more sides is mixed.
const MAX_ORDERED_SIDES: usize = 32;

/// With no workers, the gateway runs the whole query.
#[derive(Clone, Copy)]
pub struct Width {
    pub workers: usize,
    pub nodes: usize,
}

impl Width {
    pub fn spreads(op: &Op) -> bool {
        matches!(op, Op::Scan(_) | Op::Series { count: MIN_SPREAD_SERIES.., .. })
    }
}

pub fn distribute(mut plan: Plan, estimator: &Estimator, width: Width, names: &mut Names) -> Plan {
    let mut unplaced = HashMap::default();
    detach_reused(&mut plan, &mut unplaced);
    let reused = HashMap::default();
    Distributor { estimator, width, names, order: Order::Seen, unplaced, reused }.place(plan).gathered()
}

/// Joins have been reordered, so any use may be the first to be placed.
fn detach_reused(plan: &mut Plan, inputs: &mut HashMap<usize, (Plan, Vec<Expr>)>) {
    plan.inputs.iter_mut().for_each(|input| detach_reused(input, inputs));
    if let Op::Reuse(reuse) = &mut plan.op
        && let Some(input) = plan.inputs.pop()
    {
        inputs.insert(reuse.number, (input, std::mem::take(&mut reuse.sources)));
    }
}

struct Distributor<'a> {
    estimator: &'a Estimator,
    width: Width,
    names: &'a mut Names,
    /// Of the plan that is placed next.
    order: Order,
    /// By its number, each [`Op::Reuse`]'s input and sources. Once that is placed, a unit stands for it in `reused`.
    unplaced: HashMap<usize, (Plan, Vec<Expr>)>,
    reused: HashMap<usize, (Placed, Vec<Expr>)>,
}

/// What comes of the order of a plan's rows.
#[derive(Clone, Copy, Default, PartialEq)]
enum Order {
    #[default]
    Unseen,
    Seen,
    /// A limit takes the first.
    Chooses,
}

impl Order {
    fn beneath(self, op: &Op) -> Order {
        match op {
            _ if op.stops_early() => Order::Chooses,
            Op::Filter(_) | Op::Compute(_) | Op::Expand { .. } | Op::Apply { .. } | Op::Limit { .. } => self,
            Op::Window(window) if window.partition.is_empty() && window.order.is_empty() => Order::Chooses,
            Op::Aggregate(Aggregate { keys, calls, .. })
                if keys.is_empty() && calls.iter().any(|(_, call)| call.follows_rows()) =>
            {
                Order::Seen
            }
            _ => Order::Unseen,
        }
    }
}

struct Placed {
    plan: Plan,
    /// The rows are on the workers that each of these lists of keys would send them to.
    hashed: Vec<Vec<Expr>>,
    /// For all of them.
    dealing: Dealing,
}

/// As in [`Route::Hash`].
#[derive(Clone, PartialEq)]
struct Dealing {
    steering: Steering,
    grain: u32,
}

impl Dealing {
    fn by_hash(grain: u32) -> Dealing {
        Dealing { steering: Steering::None, grain }
    }

    fn route(self, keys: Vec<Expr>) -> Route {
        Route::Hash { keys, steering: self.steering, grain: self.grain }
    }
}

impl Placed {
    fn anywhere(plan: Plan) -> Placed {
        Placed { plan, hashed: Vec::new(), dealing: Dealing::by_hash(0) }
    }

    fn is_hashed(&self, keys: &[Expr], dealing: &Dealing) -> bool {
        self.dealing == *dealing && self.hashed.iter().any(|hashed| hashed == keys)
    }

    fn gathered(self) -> Plan {
        if self.plan.spread {
            Plan { spread: false, ..self.plan.then(Op::Exchange(Route::Gather)) }
        } else {
            self.plan
        }
    }

    fn sent(self, route: Route) -> Plan {
        Plan { spread: true, ..self.plan.then(Op::Exchange(route)) }
    }

    /// Brings rows with equal `keys` together.
    fn grouped(self, keys: Vec<Expr>, estimator: &Estimator) -> Placed {
        if !self.plan.spread || self.hashed.iter().any(|hashed| hashed.iter().all(|key| keys.contains(key))) {
            self
        } else if keys.is_empty() || keys.iter().any(expr::is_volatile) {
            Placed::anywhere(self.gathered())
        } else {
            let dealing = Dealing::by_hash(if let [key] = &keys[..] { estimator.grain(&[key]) } else { 0 });
            Placed { hashed: vec![keys.clone()], plan: self.sent(dealing.clone().route(keys)), dealing }
        }
    }

    fn then(self, op: Op, rows: f64) -> Placed {
        let hashed = match &op {
            Op::Aggregate(aggregate) => {
                let output = |key: &Expr| {
                    aggregate.keys.iter().find(|(_, own)| own == key).map(|(column, _)| column.expr())
                };
                self.hashed.iter().filter_map(|keys| keys.iter().map(output).collect()).collect()
            }
            _ => self.hashed,
        };
        Placed { plan: Plan { rows, ..self.plan.then(op) }, hashed, dealing: self.dealing }
    }
}

impl Distributor<'_> {
    fn place(&mut self, mut plan: Plan) -> Placed {
        let order = std::mem::take(&mut self.order);
        if let Op::Reuse(_) = plan.op {
            return self.reuse(plan);
        }
        if plan.inputs.is_empty() {
            plan.spread = self.width.workers > 0 && Width::spreads(&plan.op);
            return Placed::anywhere(plan);
        }
        let at_gateway = plan.op.exprs().into_iter().any(expr::needs_gateway) || plan.op.nested().is_some();
        match plan.op {
            Op::Join(_) => return self.join(plan, at_gateway),
            Op::Union { .. } => {
                let place = |input| {
                    self.order = order;
                    self.place(input)
                };
                let inputs: Vec<_> = plan.inputs.drain(..).map(place).collect();
                // A later side may be a fallback, for when the earlier have too few rows.
                let is_small = inputs.len() <= MAX_ORDERED_SIDES || plan.rows < MIN_SPREAD_SORT;
                let keeps_order = order == Order::Chooses || order == Order::Seen && is_small;
                plan.spread = !at_gateway && !keeps_order && inputs.iter().all(|input| input.plan.spread);
                plan.inputs = inputs
                    .into_iter()
                    .map(|input| if plan.spread { input.plan } else { input.gathered() })
                    .collect();
                return Placed::anywhere(plan);
            }
            _ => {}
        }
        if let Op::Sort { keep, .. } = &mut plan.op {
            let row_bytes = self.estimator.bytes(&plan.inputs[0]) / plan.inputs[0].rows.max(1.0);
            keep.take_if(|kept| *kept as f64 * row_bytes > MAX_HEAP_BYTES);
        }
        self.order = order.beneath(&plan.op);
        let mut input = self.place(plan.take_input(0));
        if at_gateway {
            input = Placed::anywhere(input.gathered());
        }
        let Plan { op, rows, .. } = plan;
        input = match &op {
            Op::Aggregate(aggregate) => return self.aggregate(input, aggregate.clone(), rows),
            Op::Window(window) => input.grouped(window.partition.clone(), self.estimator),
            Op::Sort { keys, keep: None }
                if input.plan.spread
                    && rows >= shrunk(MIN_SPREAD_SORT, 2.0)
                    && !keys.iter().any(|key| expr::is_volatile(&key.expr)) =>
            {
                Placed::anywhere(Plan { spread: false, ..input.then(op.clone(), rows).sent(Route::Sorted) })
            }
            Op::Sort { .. } | Op::Limit { .. } if input.plan.spread => {
                Placed::anywhere(self.trimmed(input, &op).gathered())
            }
            _ => input,
        };
        input.then(op, rows)
    }

    fn reuse(&mut self, mut plan: Plan) -> Placed {
        let Op::Reuse(reuse) = &mut plan.op else { unreachable!("the caller saw a reuse") };
        if let Some((input, sources)) = self.unplaced.remove(&reuse.number) {
            self.order = Order::Seen;
            let mut placed = self.place(input);
            let stand_in = Plan { spread: placed.plan.spread, ..Plan::unit() };
            (plan.inputs, reuse.sources) =
                (vec![std::mem::replace(&mut placed.plan, stand_in)], sources.clone());
            self.reused.insert(reuse.number, (placed, sources));
        }
        let (input, sources) = &self.reused[&reuse.number];
        let output = |key: &Expr| {
            reuse
                .columns
                .iter()
                .find(|(_, position)| sources[*position] == *key)
                .map(|(column, _)| column.expr())
        };
        let hashed = input.hashed.iter().filter_map(|keys| keys.iter().map(output).collect()).collect();
        Placed { plan: Plan { spread: input.plan.spread, ..plan }, hashed, dealing: input.dealing.clone() }
    }

    /// No worker need send more rows than the gateway's sort or limit will keep.
    fn trimmed(&self, input: Placed, op: &Op) -> Placed {
        let (kept, local) = match (op, super::rows_read(op)) {
            (Op::Sort { keep: Some(kept), .. }, _) => (*kept, op.clone()),
            (_, Some(kept)) if kept <= i64::MAX as usize => {
                (kept, Op::Limit { offset: expr::int(0), count: expr::int(kept as i64) })
            }
            _ => return input,
        };
        let rows = input.plan.rows.min(kept as f64 * self.width.workers as f64);
        input.then(local, rows)
    }

    /// Reduces rows where they are, and brings together only the results.
    fn aggregate(&mut self, mut input: Placed, mut aggregate: Aggregate, rows: f64) -> Placed {
        if let Some(Deduplication { copying, first }) = Deduplication::of(&mut aggregate, self.names) {
            let distinct_rows = input.plan.rows;
            if let Some(copying) = copying {
                input = input.then(copying, distinct_rows);
            }
            let deduplicated = self.aggregate(input, first, distinct_rows);
            return self.aggregate(deduplicated, aggregate, rows);
        }
        let keys = |aggregate: &Aggregate| aggregate.keys.iter().map(|(_, key)| key.clone()).collect();
        let Some(calls) = aggregate.calls.iter().map(merging).collect() else {
            return input.grouped(keys(&aggregate), self.estimator).then(Op::Aggregate(aggregate), rows);
        };
        let last = Aggregate { keys: passed_on(&aggregate.keys), calls, partial: false };
        let partial_rows = input.plan.rows.min(rows * self.width.workers.max(1) as f64);
        let partial = input.then(Op::Aggregate(Aggregate { partial: true, ..aggregate }), partial_rows);
        partial.grouped(keys(&last), self.estimator).then(Op::Aggregate(last), rows)
    }

    fn join(&mut self, plan: Plan, at_gateway: bool) -> Placed {
        let Plan { op: Op::Join(mut join), mut inputs, rows, .. } = plan else {
            unreachable!("the caller saw a join")
        };
        let mut ids = [inputs[0].ids(), inputs[1].ids()];
        let pairs: Vec<_> =
            join.on.iter().filter_map(|condition| expr::equated(condition, &ids[0], &ids[1])).collect();
        let is_keyed = !pairs.is_empty();
        let mut bytes = [0, 1].map(|side| self.estimator.bytes(&inputs[side]));
        let table = |side: usize| {
            let size = bytes[side] + inputs[side].rows * TABLE_BYTES;
            let is_hot = matches!(&pairs[..], [only] if !self.estimator.hot_keys(only[side]).is_empty());
            if is_hot && size > MAX_BROADCAST_BYTES { size * HOT_BUILD_PENALTY } else { size }
        };
        let is_far_smaller = |side: usize| {
            join.kind.shows() == [true, true]
                && inputs[1 - side].rows > shrunk(MIN_SPREAD_SORT, 2.0).max(FAR_LARGER * inputs[side].rows)
        };
        // The smaller side is built. Tracking its matches rules out a broadcast, without which a keyless join runs at
        // the gateway. That is still better than to build a large table on every node.
        if let Some(swapped) = join.kind.swapped()
            && if is_keyed || swapped.tracks_right() == join.kind.tracks_right() {
                table(0) < table(1)
            } else if let Some(small) = (0..2).find(|&side| is_far_smaller(side)) {
                small == 0
            } else {
                join.kind.tracks_right()
            }
        {
            join.kind = swapped;
            inputs.reverse();
            ids.reverse();
            bytes.reverse();
        }
        join.on.retain(|condition| {
            let key = expr::equated(condition, &ids[0], &ids[1]);
            join.keys.extend(key.map(held_alike));
            key.is_none()
        });

        let (right, left) = (self.place(inputs.remove(1)), self.place(inputs.remove(0)));
        // Keys in the order in which a side is hashed already spare that side a shuffle.
        for (side, input) in [(1, &right), (0, &left)] {
            for hashed in &input.hashed {
                let find = |key: &Expr| join.keys.iter().find(|pair| pair[side] == *key).cloned();
                let ordered: Option<Vec<_>> = hashed.iter().map(find).collect();
                if let Some(ordered) =
                    ordered.filter(|ordered| join.keys.iter().all(|pair| ordered.contains(pair)))
                {
                    join.keys = ordered;
                }
            }
        }
        let mut keys = [0, 1].map(|side| join.keys.iter().map(|pair| pair[side].clone()).collect::<Vec<_>>());
        let mut dealing = match &join.keys[..] {
            _ if left.hashed.contains(&keys[0]) => left.dealing.clone(),
            _ if right.hashed.contains(&keys[1]) => right.dealing.clone(),
            [pair] => Dealing::by_hash(self.estimator.grain(&pair.each_ref())),
            _ => Dealing::by_hash(0),
        };
        let in_place = [left.is_hashed(&keys[0], &dealing), right.is_hashed(&keys[1], &dealing)];
        if !join.kind.keeps()[0] {
            // A join filter will have dropped the left rows that find no partner.
            bytes[0] = bytes[0].min((bytes[0] * rows / left.plan.rows).max(LEAST_SIEVED_BYTES));
        }
        let shuffled: f64 = (0..2).filter(|&side| !in_place[side]).map(|side| bytes[side]).sum();
        let table = bytes[1] + right.plan.rows * TABLE_BYTES;
        // Only a scan's estimate is sure enough for that.
        let is_tiny =
            matches!(right.plan.op, Op::Scan(_)) && table < shrunk(TINY_TABLE_BYTES, 0.0) && !in_place[0];
        let small = is_tiny || bytes[1] < MAX_BROADCAST_BYTES && table * self.width.nodes as f64 <= shuffled;
        join.broadcast = !at_gateway && left.plan.spread && !join.kind.tracks_right() && (small || !is_keyed);

        let (inputs, hashed, dealing) = if join.broadcast {
            (vec![left.plan, right.sent(Route::Broadcast)], left.hashed, left.dealing)
        } else if at_gateway || !is_keyed || !(left.plan.spread || right.plan.spread) {
            (vec![left.gathered(), right.gathered()], Vec::new(), Dealing::by_hash(0))
        } else {
            let hot = match &keys[0][..] {
                [key] if !join.kind.tracks_right() && !in_place[0] => self.estimator.hot_keys(key),
                _ => Vec::new(),
            };
            // The larger side's rows stay on the nodes that store them, if they are joined by their key.
            let larger = usize::from(bytes[1] > bytes[0]);
            let homes = |(nth, key)| Some((nth, self.estimator.homes(&[&left, &right][larger].plan, key)?));
            if hot.is_empty()
                && in_place == [false; 2]
                && let Some((nth, homes)) = keys[larger].iter().enumerate().find_map(homes)
            {
                join.keys.swap(0, nth);
                keys.iter_mut().for_each(|keys| keys.swap(0, nth));
                dealing.steering = Steering::Home(homes);
            }
            let (inputs, hashed) = shuffle([left, right], keys, hot, &dealing, &join.kind);
            (inputs, hashed, dealing)
        };
        Placed { plan: Plan { rows, ..Plan::new(Op::Join(join), inputs) }, hashed, dealing }
    }
}

/// A join's inputs hashed by its keys, and how its result is then hashed.
fn shuffle(
    sides: [Placed; 2],
    keys: [Vec<Expr>; 2],
    hot: Vec<u64>,
    dealing: &Dealing,
    kind: &JoinKind,
) -> (Vec<Plan>, Vec<Vec<Expr>>) {
    let even = hot.is_empty();
    let dealings = match even {
        true => [dealing.clone(), dealing.clone()],
        false => {
            [Steering::Stay(hot.clone()), Steering::Copy(hot)].map(|steering| Dealing { steering, grain: 0 })
        }
    };
    let (mut inputs, mut hashed) = (Vec::new(), Vec::new());
    for (side, ((input, keys), dealing)) in sides.into_iter().zip(keys).zip(dealings).enumerate() {
        if even && kind.shows()[side] && !kind.keeps()[1 - side] {
            hashed.push(keys.clone());
        }
        inputs.push(if even && input.is_hashed(&keys, &dealing) {
            input.plan
        } else {
            input.sent(dealing.route(keys))
        });
    }
    (inputs, hashed)
}

/// The call that combines a call's partial results, which arrive in its own column.
fn merging((column, call): &(Column, Call)) -> Option<(Column, Call)> {
    Some((column.clone(), Call::new(call.merge()?, vec![column.expr()])))
}

fn passed_on(keys: &[(Column, Expr)]) -> Vec<(Column, Expr)> {
    keys.iter().map(|(column, _)| (column.clone(), column.expr())).collect()
}

/// Integers of any width hash alike. Other keys need one Arrow type.
fn held_alike([a, b]: [&Expr; 2]) -> [Expr; 2] {
    let common = match a.ty {
        _ if lg_columns::data_type(&a.ty) == lg_columns::data_type(&b.ty) => None,
        Type::Numeric(_) => Some(Type::Numeric(None)),
        Type::Float4 | Type::Float8 => Some(Type::Float8),
        _ => None,
    };
    [a, b].map(|key| common.as_ref().map_or_else(|| key.clone(), |ty| expr::cast(key.clone(), ty)))
}
