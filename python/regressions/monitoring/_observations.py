"""Reads the metrics and the values of a whole cluster."""

from concurrent.futures import ThreadPoolExecutor

import tiermem


def sum_metric(cluster, series):
    return sum(node.get_metrics().get(series, 0) for node in cluster.nodes)


def list_unreadable_groups(cluster, namespace, values):
    """Returns the error for each name in `values` whose object "state" is not that value."""

    def find_error(name):
        try:
            objects = cluster.client.group(namespace, name).read(["state"], touch=False).objects
        except tiermem.TiermemError as error:
            return repr(error)
        return (
            None
            if "state" in objects and objects["state"].data == values[name]
            else "absent or wrong value"
        )

    with ThreadPoolExecutor(32) as executor:
        return {
            name: error
            for name, error in zip(values, executor.map(find_error, values), strict=False)
            if error
        }
