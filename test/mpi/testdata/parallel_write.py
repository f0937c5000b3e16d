"""Writes one file from all ranks of an MPI job, or checks the result.

Usage: parallel_write.py write WORKLOAD PATH...   (under mpirun; the ranks use the paths in turn)
       parallel_write.py check WORKLOAD PATH RANK_COUNT
"""
import os
import sys

import h5py
import numpy
from mpi4py import MPI

ROW_LENGTH = 100_003  # Not a multiple of the page size.
ROUND_COUNT = 3


def make_row(index: int) -> "numpy.typing.NDArray[numpy.int64]":
    return numpy.arange(ROW_LENGTH, dtype="i8") + 1 + index * ROW_LENGTH


def write_raw_file(world: MPI.Intracomm, path: str, options: list[str]) -> None:
    file = MPI.File.Open(world, path, MPI.MODE_CREATE | MPI.MODE_WRONLY)
    if "truncate" in options:
        file.Set_size(0)
    if "presize" in options:
        file.Set_size(ROUND_COUNT * world.size * make_row(0).nbytes)
    if "prefill" in options and world.rank == 0:
        file.Write_at(0, numpy.ones(ROUND_COUNT * world.size * ROW_LENGTH, dtype="i8"))
    world.Barrier()
    write_row = file.Write_at_all if "collective" in options else file.Write_at
    for index in range(world.rank, ROUND_COUNT * world.size, world.size):
        row = make_row(index)
        write_row(index * row.nbytes, row)
        if "sync" in options:
            file.Sync()
    if "barrier" in options:
        world.Barrier()
    file.Close()


def write_hdf5_file(world: MPI.Intracomm, path: str, options: list[str]) -> None:
    file = h5py.File(path, "w", driver="mpio", comm=world)
    rows = file.create_dataset("rows", (ROUND_COUNT * world.size, ROW_LENGTH), dtype="i8")
    for index in range(world.rank, len(rows), world.size):
        if "collective" in options:
            with rows.collective:
                rows[index] = make_row(index)
        else:
            rows[index] = make_row(index)
        if "sync" in options:
            file.flush()
    file.close()


def copy_chunks(world: MPI.Intracomm, path: str, options: list[str]) -> None:
    """Makes the system calls of a parallel copy tool, such as dcp."""
    if world.rank == 0:
        if not os.path.exists(path):
            os.mknod(path)
        if "truncate" in options:
            os.truncate(path, 0)
    world.Barrier()
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    for index in range(world.rank * ROUND_COUNT, (world.rank + 1) * ROUND_COUNT):
        row = make_row(index)
        os.pwrite(descriptor, row.tobytes(), index * row.nbytes)
    if world.rank == world.size - 1:
        os.ftruncate(descriptor, ROUND_COUNT * world.size * row.nbytes)
    # With "reverse", the ranks save in descending order, after all have written.
    if "reverse" in options:
        world.Barrier()
        if world.rank < world.size - 1:
            world.recv(source=world.rank + 1)
    os.fsync(descriptor)
    os.close(descriptor)
    if "reverse" in options and world.rank > 0:
        world.send(None, dest=world.rank - 1)


def check_file(path: str, options: list[str], rank_count: int) -> None:
    actual = h5py.File(path, "r")["rows"][:].ravel() if "hdf5" in options else numpy.fromfile(path, dtype="i8")
    expected = numpy.concatenate([make_row(index) for index in range(ROUND_COUNT * rank_count)])
    if not numpy.array_equal(actual, expected):
        sys.exit(f"{path} has {numpy.count_nonzero(actual)} nonzero values of {len(expected)}, and is wrong")


def main() -> None:
    action, workload, *arguments = sys.argv[1:]
    options, world = workload.split("+"), MPI.COMM_WORLD
    if action == "check":
        check_file(arguments[0], options, int(arguments[1]))
    else:
        write_file = {"raw": write_raw_file, "hdf5": write_hdf5_file, "copy": copy_chunks}[options[0]]
        write_file(world, arguments[world.rank % len(arguments)], options)
        # An exception calls MPI_Abort, which can hang mpirun if another rank is in MPI_Finalize.
        world.Barrier()


main()
