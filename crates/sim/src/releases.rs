//! The host's part in upgrades: it keeps the cluster's formats on each disk, and refuses a release that lacks them.

use crate::{Cluster, cluster::Life, ms};
use oncekv_node::Event;
use oncekv_service::Request;
use oncekv_types::{Format, Formats, Outlook, Release};

impl Cluster {
    /// Has the node run this release from its next start on, and restarts it if it is up.
    pub fn upgrade(&mut self, node: usize) {
        let release = Release { oldest_format: self.shape.settings.release.oldest_format, ..Release::this() };
        (self.shape.settings.release, self.machines[node].settings.release) = (release.clone(), release);
        if self.machines[node].is_up() {
            self.kill(node);
            self.start(node);
        }
    }

    /// As `oncekv finish-upgrade` does. It returns once every node may write the newest format.
    pub fn finish_upgrade(&mut self) {
        self.eventually("not upgraded", |cluster| {
            let node = cluster.any_node();
            cluster.call(node, Request::RequireFormat(Format::NEWEST)).map_err(|error| error.to_string())?;
            cluster.is_upgraded().then_some(()).ok_or("some node is in an older format".into())
        });
    }

    /// Has a cluster of an earlier release upgraded at some time during the faults.
    pub(crate) fn draw_upgrade(&mut self) {
        if self.shape.settings.release.newest_format < Format::NEWEST {
            let delay = self.dice.within(ms(500)..self.shape.fault_time);
            self.after(delay, Self::upgrade_amid_faults);
        }
    }

    /// Restarts every node with this release, and then asks for its format until all have that.
    fn upgrade_amid_faults(&mut self) {
        if self.shape.settings.release.newest_format < Format::NEWEST {
            self.nodes().for_each(|node| self.upgrade(node));
        }
        if self.is_upgraded() {
            return self.coverage.hit("upgrade: ended amid faults");
        }
        let node = self.any_node();
        self.submit(node, Request::RequireFormat(Format::NEWEST));
        self.after(ms(500), Self::upgrade_amid_faults);
    }

    /// What the node tells its front ends.
    pub fn outlook(&self, node: usize) -> Outlook {
        self.machines[node].process.as_ref().expect("the node is up").node.outlook()
    }

    /// Whether every node that runs writes the newest format, and every other will once it starts.
    pub(crate) fn is_upgraded(&self) -> bool {
        self.machines.iter().all(|machine| match &machine.process {
            Some(process) => process.node.outlook().format == Format::NEWEST,
            None => !machine.is_in_service() || machine.media().formats.active == Format::NEWEST,
        })
    }

    /// What a node starts with. An empty one takes them from the members. `None` if its release is refused.
    pub(crate) fn formats_at_start(&mut self, node: usize) -> Option<Formats> {
        let mut formats = self.machines[node].media().formats;
        if formats == Formats::default() {
            formats = self.machines.iter().map(|machine| machine.media().formats).fold(formats, Formats::merge);
        }
        if formats == Formats::default() {
            formats = Formats::at(self.machines[node].settings.release.newest_format);
        }
        self.keep_formats(node, formats).then_some(formats)
    }

    pub(crate) fn store_formats(&mut self, life: Life, formats: Formats) {
        let time = self.dice.spread(self.machines[life.node].disk_time.clone());
        self.after(time, move |cluster| {
            if cluster.process(life).is_some() && cluster.keep_formats(life.node, formats) {
                cluster.tell(life, Event::FormatsStored(formats));
            }
        });
    }

    /// Returns false, and leaves the node down, if its release lacks them.
    fn keep_formats(&mut self, node: usize, formats: Formats) -> bool {
        let machine = &mut self.machines[node];
        machine.refusal = machine.settings.release.check(formats).err();
        if machine.refusal.is_some() {
            self.kill(node);
            return false;
        }
        let mut media = machine.media();
        media.formats = media.formats.merge(formats);
        true
    }
}
