//! A queue whose owners take turns.

use std::collections::VecDeque;
use std::hash::Hash;

use zoweave_protocol::collections::HashMap;

/// One FIFO queue per key, served round-robin. An item waits for at most one item of each other
/// key per item of its own key before it.
#[derive(Debug)]
pub struct FairQueue<K, V> {
    /// The keys of `queues`, in the order of their turns.
    turns: VecDeque<K>,
    /// No queue is empty.
    queues: HashMap<K, VecDeque<V>>,
    item_count: usize,
}

impl<K, V> Default for FairQueue<K, V> {
    fn default() -> Self {
        Self { turns: VecDeque::new(), queues: HashMap::default(), item_count: 0 }
    }
}

impl<K: Clone + Eq + Hash, V> FairQueue<K, V> {
    pub fn push(&mut self, key: K, item: V) {
        let queue = self.queues.entry(key).or_insert_with_key(|key| {
            self.turns.push_back(key.clone());
            VecDeque::new()
        });
        queue.push_back(item);
        self.item_count += 1;
    }

    /// Returns what [`Self::pop`] would.
    pub fn peek(&self) -> Option<(&K, &V)> {
        let key = self.turns.front()?;
        Some((key, self.queues[key].front()?))
    }

    /// Removes the oldest item of the key whose turn it is, and ends that turn.
    pub fn pop(&mut self) -> Option<(K, V)> {
        let key = self.turns.pop_front()?;
        let queue = &mut self.queues[&key];
        let item = queue.pop_front().expect("a key in `turns` has an item");
        if queue.is_empty() {
            self.queues.swap_remove(&key);
        } else {
            self.turns.push_back(key.clone());
        }
        self.item_count -= 1;
        Some((key, item))
    }

    /// Ends the current turn without removing an item, and returns its key.
    pub fn rotate_turns(&mut self) -> Option<K> {
        let key = self.turns.pop_front()?;
        self.turns.push_back(key.clone());
        Some(key)
    }

    /// Removes the oldest item of `key` if it `is_selected`, whichever key has the turn.
    pub fn pop_item_if(&mut self, key: &K, is_selected: impl FnOnce(&V) -> bool) -> Option<V> {
        let queue = self.queues.get_mut(key)?;
        let item = queue.pop_front_if(|item| is_selected(item))?;
        if queue.is_empty() {
            self.queues.swap_remove(key);
            let index = self.turns.iter().rposition(|queued| queued == key);
            self.turns.remove(index.expect("a key in `queues` has a turn"));
        }
        self.item_count -= 1;
        Some(item)
    }

    /// Removes the items of `key` for which `is_kept` returns false.
    pub fn retain_items(&mut self, key: &K, is_kept: impl FnMut(&V) -> bool) {
        let Some(queue) = self.queues.get_mut(key) else { return };
        self.item_count -= queue.len();
        queue.retain(is_kept);
        self.item_count += queue.len();
        if queue.is_empty() {
            self.queues.swap_remove(key);
            self.turns.retain(|queued| queued != key);
        }
    }

    pub fn count_items(&self, key: &K) -> usize {
        self.queues.get(key).map_or(0, VecDeque::len)
    }

    pub fn key_count(&self) -> usize {
        self.turns.len()
    }

    pub fn len(&self) -> usize {
        self.item_count
    }

    pub fn is_empty(&self) -> bool {
        self.item_count == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_take_turns_and_each_keeps_its_order() {
        let mut queue = FairQueue::default();
        for (key, item) in [('a', 1), ('a', 2), ('a', 3), ('b', 4), ('c', 5), ('b', 6), ('b', 7)] {
            queue.push(key, item);
        }
        queue.retain_items(&'c', |_| false);
        queue.retain_items(&'b', |item| *item != 6);
        assert_eq!((queue.len(), queue.count_items(&'b'), queue.peek()), (5, 2, Some((&'a', &1))));

        let items: Vec<_> = std::iter::from_fn(|| Some(queue.pop()?.1)).collect();
        assert_eq!(items, [1, 4, 2, 7, 3]);
        assert!(queue.is_empty());
    }
}
