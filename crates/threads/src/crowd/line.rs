//! Who is waiting to be polled, and in what order.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use std::task::{Context, Poll, Wake, Waker};

use parking_lot::Mutex;
use slab::Slab;

use super::wishes::{self, Wishes};
use crate::doorbell::Doorbell;
use crate::prefetch::Lines;

pub(super) struct Line<T: ?Sized> {
    places: Slab<Place<T>>,
    woken: Arc<Woken>,
    /// Swapped with the list in `woken`.
    heard: Vec<usize>,
    urgent: Vec<usize>,
    waiting: VecDeque<usize>,
}

enum Place<T: ?Sized> {
    Here(Member<T>),
    /// It is in a batch.
    Away {
        was_woken: bool,
    },
}

pub(super) struct Member<T: ?Sized> {
    /// `None` once it has ended.
    task: Option<Pin<Box<T>>>,
    bell: Arc<Bell>,
    waker: Waker,
    number: usize,
    pub state: Vec<Lines>,
    wishes: Wishes,
}

/// All that other threads touch.
#[derive(Default)]
struct Woken {
    members: Mutex<Vec<usize>>,
    doorbell: Arc<Doorbell>,
}

struct Bell {
    /// The member is woken, in line or gone.
    has_rung: AtomicBool,
    member: usize,
    woken: Arc<Woken>,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.has_rung.swap(true, AcqRel) {
            announce(&self.woken, self.member);
        }
    }
}

fn announce(woken: &Woken, member: usize) {
    woken.members.lock().push(member);
    woken.doorbell.ring();
}

impl<T: ?Sized> Default for Line<T> {
    fn default() -> Self {
        let (places, woken, heard, urgent, waiting) = Default::default();
        Line { places, woken, heard, urgent, waiting }
    }
}

impl<T: ?Sized> Line<T> {
    pub fn add(&mut self, task: Pin<Box<T>>, mut state: Vec<Lines>) {
        let number = self.places.vacant_key();
        let bell = Arc::new(Bell { has_rung: true.into(), member: number, woken: self.woken.clone() });
        state.push(Lines::of(&*task));
        let (waker, wishes) = (Waker::from(bell.clone()), Wishes::default());
        self.places.insert(Place::Here(Member { task: Some(task), bell, waker, number, state, wishes }));
        announce(&self.woken, number);
    }

    pub fn members(&self) -> usize {
        self.places.len()
    }

    /// It rings whenever a member is woken.
    pub fn doorbell(&self) -> Arc<Doorbell> {
        self.woken.doorbell.clone()
    }

    /// Lines up those that have been woken, and counts all that wait.
    pub fn gather(&mut self) -> usize {
        std::mem::swap(&mut *self.woken.members.lock(), &mut self.heard);
        let count = self.heard.len() + self.urgent.len() + self.waiting.len();
        for number in self.heard.drain(..) {
            match self.places.get(number) {
                Some(Place::Here(member)) if member.wishes.is_urgent => self.urgent.push(number),
                _ => self.waiting.push_back(number),
            }
        }
        count
    }

    /// Hands out all that are urgent, and up to `most` others.
    pub fn take(&mut self, most: usize, mut each: impl FnMut(Member<T>)) {
        let others = self.waiting.drain(..most.min(self.waiting.len()));
        // One that was woken in its last poll has gone. If another has its number, it is polled once too often.
        for number in self.urgent.drain(..).chain(others) {
            let Some(place) = self.places.get_mut(number) else { continue };
            let was_woken = matches!(place, Place::Away { .. });
            if let Place::Here(member) = std::mem::replace(place, Place::Away { was_woken }) {
                Lines::of(&member.state[..]).prefetch();
                Lines::of(&*member.bell).prefetch();
                each(member);
            }
        }
    }

    pub fn give_back(&mut self, member: Member<T>) {
        let number = member.number;
        if member.task.is_none() {
            self.places.remove(number);
        } else if let Place::Away { was_woken: true } =
            std::mem::replace(&mut self.places[number], Place::Here(member))
        {
            announce(&self.woken, number);
        }
    }
}

impl<T: Future<Output = ()> + ?Sized> Member<T> {
    pub fn poll(&mut self) {
        self.bell.has_rung.swap(false, AcqRel);
        let task = self.task.as_mut().expect("one that has ended is not polled").as_mut();
        let polled;
        (polled, self.wishes) = wishes::hear(|| task.poll(&mut Context::from_waker(&self.waker)));
        if polled == Poll::Ready(()) {
            self.bell.has_rung.store(true, Relaxed);
            (self.task, self.wishes) = (None, Wishes::default());
        }
    }
}
