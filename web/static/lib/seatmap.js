// Draws the seats as dots, seen from above with north up.

const maxDotSize = 18;
const marginSize = 12;
// An unlit band stays visible against the background.
const unlit = { red: 22, green: 25, blue: 33 };

/** @typedef {{x: number, y: number}} Point */

export class SeatMap {
  #context;
  #image;
  #pixels;
  /** The index of each seat's first pixel, and of each pixel of a dot relative to that. */
  #seatOffsets;
  #dotOffsets;
  #scale;
  #origin;
  #dotSize;

  /**
   * Sizes canvas to fit the seats and the other points into the given number of pixels.
   * @param {HTMLCanvasElement} canvas
   * @param {Float32Array} positions x and y of each seat, in metres
   * @param {Point[]} otherPoints
   * @param {{width: number, height: number}} size
   */
  constructor(canvas, positions, otherPoints, size) {
    const seats = Array.from({ length: positions.length / 2 }, (_, index) => ({ x: positions[2 * index], y: positions[2 * index + 1] }));
    const { minX, minY, maxX, maxY } = findBounds(seats.concat(otherPoints));
    const [width, height] = [Math.max(maxX - minX, 1), Math.max(maxY - minY, 1)];
    const padding = 2 * marginSize + maxDotSize;
    this.#scale = Math.min(Math.max(size.width - padding, 1) / width, Math.max(size.height - padding, 1) / height);
    this.#origin = { x: minX - padding / 2 / this.#scale, y: maxY + padding / 2 / this.#scale };
    canvas.width = Math.ceil(width * this.#scale) + padding;
    canvas.height = Math.ceil(height * this.#scale) + padding;
    // Gaps between dots of a few pixels would show as moiré, so small dots overlap instead.
    const spacing = this.#scale * estimateSpacing(seats, Math.max(width, height));
    this.#dotSize = spacing < 4 ? Math.ceil(spacing + 0.3) : Math.min(maxDotSize, Math.round(0.8 * spacing));
    this.#context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
    this.#image = this.#context.createImageData(canvas.width, canvas.height);
    this.#pixels = new Uint32Array(this.#image.data.buffer);
    this.#dotOffsets = listDotOffsets(this.#dotSize, canvas.width);
    this.#seatOffsets = Uint32Array.from(seats, (seat) => {
      const { x, y } = this.#toPixel(seat);
      return Math.round(y - this.#dotSize / 2) * canvas.width + Math.round(x - this.#dotSize / 2);
    });
  }

  /** @param {Point} point in metres */
  #toPixel(point) {
    return { x: (point.x - this.#origin.x) * this.#scale, y: (this.#origin.y - point.y) * this.#scale };
  }

  /** Returns the position of a point as a share of the canvas's width and height. @param {Point} point in metres */
  locatePoint(point) {
    const { x, y } = this.#toPixel(point);
    return { x: x / this.#image.width, y: y / this.#image.height };
  }

  /** Returns the index of the seat nearest a position from locatePoint, or -1 if none is near. @param {Point} position */
  findSeat(position) {
    const { width, height } = this.#image;
    const [x, y] = [position.x * width - this.#dotSize / 2, position.y * height - this.#dotSize / 2];
    let [nearestIndex, nearestDistance] = [-1, (this.#dotSize + 4) ** 2];
    this.#seatOffsets.forEach((offset, index) => {
      const distance = ((offset % width) - x) ** 2 + (Math.floor(offset / width) - y) ** 2;
      if (distance < nearestDistance) [nearestIndex, nearestDistance] = [index, distance];
    });
    return nearestIndex;
  }

  /** @param {Uint8Array} rgb three bytes for each seat @param {number} [stride] the number of colours in rgb for each seat drawn */
  drawColors(rgb, stride = 1) {
    const [pixels, seatOffsets, dotOffsets] = [this.#pixels, this.#seatOffsets, this.#dotOffsets];
    for (let seat = 0, source = 0; seat < seatOffsets.length; seat++, source += 3 * stride) {
      const pixel = 0xff000000 | (Math.max(rgb[source + 2], unlit.blue) << 16) | (Math.max(rgb[source + 1], unlit.green) << 8) | Math.max(rgb[source], unlit.red);
      for (let dot = 0; dot < dotOffsets.length; dot++) pixels[seatOffsets[seat] + dotOffsets[dot]] = pixel;
    }
    this.#context.putImageData(this.#image, 0, 0);
  }
}

/** @param {Point[]} points */
function findBounds(points) {
  const bounds = { minX: Infinity, minY: Infinity, maxX: -Infinity, maxY: -Infinity };
  for (const { x, y } of points) {
    [bounds.minX, bounds.maxX] = [Math.min(bounds.minX, x), Math.max(bounds.maxX, x)];
    [bounds.minY, bounds.maxY] = [Math.min(bounds.minY, y), Math.max(bounds.maxY, y)];
  }
  return bounds;
}

/** Estimates the distance between neighbours from the area of the grid cells that hold a seat. @param {Point[]} seats @param {number} extent */
function estimateSpacing(seats, extent) {
  const cellSize = extent / Math.min(64, Math.sqrt(seats.length) / 2);
  const cells = new Set(seats.map(({ x, y }) => Math.floor(x / cellSize) * 1024 + Math.floor(y / cellSize)));
  return cellSize * Math.sqrt(cells.size / seats.length);
}

/** @param {number} size the dot's diameter @param {number} rowLength the canvas's width */
function listDotOffsets(size, rowLength) {
  const offsets = [];
  for (let row = 0; row < size; row++) {
    for (let column = 0; column < size; column++) {
      if (Math.hypot(row + 0.5 - size / 2, column + 0.5 - size / 2) <= size / 2) offsets.push(row * rowLength + column);
    }
  }
  return Uint32Array.from(offsets);
}
