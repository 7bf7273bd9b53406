"""Records collectives and point-to-point calls.

It watches the methods of ProcessGroup and Work, where all of torch.distributed's functions end up. Those functions stay
as they are, because torch.compile knows them by identity. Every member of a group issues its collectives in the same
order, and messages with one tag keep their order, so each rank numbers both by counting.

A rank enters a collective when it issues it, as the others need no more from it. If it later blocks for the result, it
enters the same round again.
"""

from __future__ import annotations

import collections
import functools
import weakref
import zlib
from typing import Any, NamedTuple

import torch
import torch.distributed as dist

from holdup.torch._rank import FAILED, Rank
from holdup.torch._records import elements_of, is_tensor, items_of
from holdup.torch._timeline import Collective, Message, Receiving, Sending, Timeline, Wait

COLLECTIVE_PATIENCE_NS = 100_000
# A message moves only once both ends have asked, so even the later end blocks for about this long.
_MESSAGE_PATIENCE_NS, _PATIENCE_NS_PER_BYTE = 3_000_000, 2

# Each version of PyTorch has some of these.
_METHODS = {
    "all_gather": "allgather _allgather_base allgather_coalesced allgather_into_tensor_coalesced all_gather_single"
    " all_gather_single_coalesced",
    "all_reduce": "allreduce allreduce_coalesced",
    "all_to_all": "alltoall alltoall_base all_to_all_single",
    "barrier": "barrier monitored_barrier",
    "broadcast": "broadcast",
    "gather": "gather gather_into_tensor gather_single",
    "reduce": "reduce",
    "reduce_scatter": "reduce_scatter _reduce_scatter_base reduce_scatter_tensor_coalesced reduce_scatter_single"
    " reduce_scatter_single_coalesced",
    "scatter": "scatter",
}


class Group:
    """A process group, as all its members number it. It does not keep the group alive."""

    def __init__(self, number: int, ranks: list[int]) -> None:
        self._number = number
        self._ranks = ranks
        self._rounds = 0
        self._messages: collections.Counter[tuple[bool, int, int]] = collections.Counter()

    def next_round(self, name: str) -> Collective:
        self._rounds += 1
        return Collective(name, self._number, self._rounds)

    def next_message(self, member: int, tag: int, is_sent: bool) -> Message:
        self._messages[is_sent, member, tag] += 1
        return Message(self._ranks[member], (self._number + tag) % 2**31, self._messages[is_sent, member, tag])

    def has(self, member: object) -> bool:
        return isinstance(member, int) and 0 <= member < len(self._ranks)


class _Request(NamedTuple):
    """What waiting for a Work means."""

    wait: Wait
    patience_ns: int
    any_sender: tuple[Group, int] | None = None  # with the tag


class Communication:
    def __init__(self, rank: Rank) -> None:
        self.is_in_comm_hook = False
        self._rank = rank
        self._groups: weakref.WeakKeyDictionary[Any, Group | None] = weakref.WeakKeyDictionary()
        self._requests: weakref.WeakKeyDictionary[Any, list[_Request]] = weakref.WeakKeyDictionary()
        self._coalesced: list[_Request] | None = None

        def watch(method: str, before: Any, after: Any = self._after_issue) -> None:
            if method in vars(dist.ProcessGroup):
                rank.watch_native(dist.ProcessGroup, method, before, after)

        for name, methods in _METHODS.items():
            for method in methods.split():
                watch(method, functools.partial(self._before_collective, name))
        watch("send", self._before_send)
        watch("recv", self._before_recv)
        watch("recv_anysource", self._before_recv_from_any)
        watch("_start_coalescing", self._start_coalescing, None)
        watch("_end_coalescing", self._end_coalescing)
        rank.watch_native(dist.Work, "wait", self._before_wait, self._after_wait)

    def group(self, process_group: Any) -> Group | None:
        """None for one in which nobody can wait for another, or whose members torch.distributed does not know."""
        try:
            return self._groups[process_group]
        except KeyError:
            places = dist.distributed_c10d._world.pg_group_ranks.get(process_group, {})
        ranks = sorted(places, key=places.get)
        group = None
        if len(ranks) > 1:
            identity = zlib.crc32(repr((process_group.group_name, ranks)).encode()) % 2**31
            group = Group(0 if process_group is dist.group.WORLD else identity, ranks)
        self._groups[process_group] = group
        return group

    def enter(self, name: str, process_group: Any, /, *_: Any, **__: Any) -> Collective | None:
        if not (group := self.group(process_group)):
            return None
        self._rank.record(Timeline.wait, collective := group.next_round(name))
        return collective

    def resume(self, *_: object) -> None:
        self._rank.record(Timeline.resume)

    def _before_collective(self, name: str, group: Any, /, *arguments: Any, **keywords: Any) -> list[_Request] | None:
        options = keywords.get("opts", arguments[-1] if arguments else None)
        blocks = not getattr(options, "asyncOp", True)
        # A hook chains its collectives on futures, so which thread issues one is a matter of chance.
        if (self.is_in_comm_hook and not blocks) or not (collective := self.enter(name, group)):
            return None
        return [] if blocks else [_Request(collective, COLLECTIVE_PATIENCE_NS)]

    def _before_send(self, process_group: Any, tensors: Any, dstRank: int, tag: int) -> list[_Request] | None:
        if not (group := self.group(process_group)) or not group.has(dstRank):
            return None
        self._rank.messages += 1
        self._rank.record(Timeline.send, message := group.next_message(dstRank, tag, is_sent=True))
        return [_Request(Sending(message.peer), _patience(tensors))]

    def _before_recv(self, process_group: Any, tensors: Any, srcRank: int, tag: int) -> list[_Request] | None:
        if not (group := self.group(process_group)) or not group.has(srcRank):
            return None
        self._rank.messages += 1
        return [_Request(Receiving(group.next_message(srcRank, tag, is_sent=False)), _patience(tensors))]

    def _before_recv_from_any(self, process_group: Any, tensors: Any, tag: int) -> list[_Request] | None:
        group = self.group(process_group)
        return [_Request(Receiving(None), _patience(tensors), (group, tag))] if group else None

    def _start_coalescing(self, *_: Any, **__: Any) -> None:
        self._coalesced = []

    def _end_coalescing(self, *_: Any, **__: Any) -> list[_Request] | None:
        requests, self._coalesced = self._coalesced, None
        return requests

    def _after_issue(self, requests: list[_Request], work: Any) -> None:
        """With no requests the call is a blocking one, whose wait goes on until its Work is done."""
        has_work = isinstance(work, dist.Work) and self._coalesced is None
        if has_work:
            self._requests[work] = requests
        elif self._coalesced is not None:
            self._coalesced += requests
        if requests or not has_work:
            self.resume()

    def _before_wait(self, work: Any, *_: Any, **__: Any) -> tuple[Any, list[_Request]] | None:
        if (requests := self._requests.pop(work, None)) is None:
            return None
        if requests:  # of a batch, nothing says which was last
            request = max(requests, key=lambda each: isinstance(each.wait, Receiving))
            self._rank.record(Timeline.may_wait, request.wait, request.patience_ns)
        return work, requests

    def _after_wait(self, awaited: tuple[Any, list[_Request]], result: Any) -> None:
        work, requests = awaited
        taken = []
        for request in requests if result is not FAILED else []:
            if request.any_sender:
                group, tag = request.any_sender
                taken.append(group.next_message(work._source_rank(), tag, is_sent=False))
            elif isinstance(request.wait, Receiving) and request.wait.message:
                taken.append(request.wait.message)
        self._rank.record(Timeline.resume, *taken)


def _patience(tensors: Any) -> int:
    size: int = sum(
        elements_of(each) * torch.Tensor.element_size(each) for each in items_of(tensors) if is_tensor(each)
    )
    return _MESSAGE_PATIENCE_NS + _PATIENCE_NS_PER_BYTE * size
