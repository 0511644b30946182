//! The host's part in deciding who may link. The rules are the node's own, in [`oncekv_node::Footing`].
//!
//! A process greets another with the first message that it gets through. Lineages are left out: there is one history.

use crate::{Cluster, cluster::Life};
use oncekv_node::{Claim, Event, Objection};
use oncekv_service::Request;
use oncekv_types::{ForgottenFolders, Formats, Key, Moment, NodeInfo, Space, forgotten_key};

/// What a process says of itself.
#[derive(Clone)]
pub(crate) struct Card {
    pub info: NodeInfo,
    formats: Formats,
    is_raised: bool,
    forgotten: ForgottenFolders,
}

impl Card {
    fn claim(&self) -> Claim<'_> {
        Claim { info: &self.info, is_raised: self.is_raised, forgotten: &self.forgotten }
    }
}

impl Cluster {
    /// Of the process that runs on the machine.
    pub(crate) fn card(&self, node: usize) -> Option<Card> {
        let machine = &self.machines[node];
        let (process, media) = (machine.process.as_ref()?, machine.media());
        let heard = Some(&process.footing.forgotten).filter(|heard| !machine.settings.info.is_among(heard));
        let forgotten = media.forgotten.iter().chain(heard.into_iter().flatten()).copied().collect();
        Some(Card {
            info: machine.settings.info.clone(),
            formats: media.formats,
            is_raised: media.is_raised,
            forgotten,
        })
    }

    /// If the caller is let in, returns the events that come before its message. The callee may have ended by then.
    /// `now` is by its clock.
    pub(crate) fn greet(&mut self, now: Moment, caller: Life, callee: Life) -> Option<[Event; 3]> {
        let is_alive = self.process(caller).is_some();
        let theirs = if is_alive { self.card(caller.node)? } else { self.last_cards[&caller.boot].clone() };
        let (own, hears_reply) = (self.card(callee.node)?, is_alive && !self.is_cut(callee.node, caller.node));
        if let Err(objection) = self.judge(now, callee.node, &own, caller.node, &theirs) {
            if hears_reply {
                self.turn_away(caller.node, objection);
            }
            return None;
        }
        let process = self.machines[caller.node].process.as_ref().filter(|_| hears_reply);
        if process.is_some_and(|process| process.footing.judge(now, theirs.claim(), own.claim()).is_ok())
            && self.keep_forgotten(caller.node, &own.forgotten)
        {
            self.tell(caller, Event::ForgottenStored(own.forgotten));
        }
        let may_link = self.keep_forgotten(callee.node, &theirs.forgotten);
        // A release that lacks the format ends once placement has told it.
        let heard =
            Event::FormatHeard(theirs.formats.active.min(self.machines[callee.node].settings.release.newest_format));
        may_link.then_some([Event::ForgottenStored(theirs.forgotten), heard, Event::Met(theirs.info)])
    }

    fn judge(&self, now: Moment, judge: usize, own: &Card, caller: usize, theirs: &Card) -> Result<(), Objection> {
        let process = self.machines[judge].process.as_ref().expect("it has a card");
        let can_probe = |&rival: &usize| !self.is_cut(judge, rival) && !self.is_cut(rival, judge);
        let probes = self.shape.finds_namesakes;
        let mut rivals =
            self.nodes().filter(|&it| probes && it != caller && self.id(it) == self.id(caller)).filter(can_probe);
        match process.footing.judge(now, own.claim(), theirs.claim()) {
            Err(Objection::NeedsNewId) if rivals.any(|it| self.machines[it].is_up()) => {
                return Err(Objection::Forgotten);
            }
            verdict => verdict?,
        }
        rivals.try_for_each(|rival| match self.card(rival) {
            Some(card) if process.footing.judge(now, own.claim(), card.claim()).is_ok() => process
                .footing
                .judge_namesake(now, theirs.claim(), &card.info, process.is_linked_to(card.info.id(), rival)),
            _ => Ok(()),
        })
    }

    fn turn_away(&mut self, node: usize, objection: Objection) {
        match objection {
            Objection::Undecided => {}
            Objection::Forgotten | Objection::NotOnRecord => self.write_off(node),
            Objection::NeedsNewId => self.give_new_id(node),
            Objection::NameInUse => {
                tracing::info!("n{node} ends, as another process has its name");
                self.coverage.hit("node: name in use");
                self.end_for_operator(node);
            }
        }
    }

    fn give_new_id(&mut self, node: usize) {
        tracing::info!("n{node} takes a new folder id");
        self.coverage.hit("node: a retired folder takes a new id");
        self.end_process(node);
        let (seed, id, machine) = (self.draw_boot().0, self.dice.within(1..u64::MAX), &self.machines[node]);
        let marked = oncekv_node::mark_as_old(&machine.settings, machine.disk.clone(), seed);
        machine.media().end_process();
        if let Err(error) = marked {
            return self.on_fatal(node, &error);
        }
        machine.media().id = id;
        self.restart_soon(node);
    }

    pub(crate) fn note_dismissals(&mut self, request: &Request) {
        for machine in &mut self.machines {
            let forgets = |key: &Key| key.is_in(Space::System) && *key == forgotten_key(&machine.settings.info.name);
            machine.may_be_dismissed |= matches!(request, Request::Write(write) if forgets(&write.key));
        }
    }

    pub(crate) fn write_off(&mut self, node: usize) {
        tracing::info!("n{node} is written off");
        let machine = &self.machines[node];
        let has_namesake = self.machines.iter().filter(|other| other.id == machine.id).count() > 1;
        let is_deserved = machine.may_be_dismissed || machine.folders.len() > 1 || has_namesake;
        assert!(is_deserved, "written off: n{node} was neither replaced nor forgotten");
        self.coverage.hit("node: written off");
        self.machines[node].media().is_written_off = true;
        self.end_for_operator(node);
    }

    /// Who starts it again, if it should have its name.
    fn end_for_operator(&mut self, node: usize) {
        self.end_process(node);
        self.machines[node].held_down |= !self.machines[node].is_in_service() || self.script.keeps_written_off;
        self.restart_soon(node);
    }

    /// Returns false if the machine must stay down. One that should have its name has its folder erased instead.
    pub(crate) fn erase_if_written_off(&mut self, node: usize) -> bool {
        if !self.machines[node].media().is_written_off {
            return true;
        }
        let erases = self.machines[node].is_in_service() && !self.script.keeps_written_off;
        if erases {
            self.swap_disk(node, None);
        }
        erases
    }

    pub(crate) fn store_forgotten(&mut self, life: Life, folders: ForgottenFolders) {
        let time = self.dice.spread(self.machines[life.node].disk_time.clone());
        self.after(time, move |cluster| {
            if cluster.process(life).is_some() && cluster.keep_forgotten(life.node, &folders) {
                cluster.tell(life, Event::ForgottenStored(folders));
            }
        });
    }

    /// Ends the links from these folders too. Returns false, and keeps none, if its own is among them.
    fn keep_forgotten(&mut self, node: usize, folders: &ForgottenFolders) -> bool {
        let machine = &mut self.machines[node];
        if machine.settings.info.is_among(folders) {
            return false;
        }
        machine.media().forgotten.extend(folders);
        machine.process.iter_mut().for_each(|process| process.callers.retain(|_, info| !info.is_among(folders)));
        true
    }
}
